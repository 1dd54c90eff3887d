# One engine's import list stopped the other two

**Found by.** An independent test of the engines, by a model.

**Symptom.** In a new cluster with default settings, a faulty engine logged an import after 240,000 entries, with a list of 100,000
segments. Both correct engines stopped certifying, and stopped applying entries at their second snapshot after that.

**Cause.** An engine split a segment at all boundaries of a peer's list in one call on the snapshot thread, and read the whole
segment for each piece. It did so even if the other peer held the same segment.

**Fix.** A segment that a peer holds is not split. An engine without files of an earlier release waits for both peers' lists before it
splits, so a new cluster splits nothing. One call makes one split, at the median boundary, so the thread keeps certifying.
A limit on the size of a list was rejected: a faulty engine could push the correct engines' lists above it.

**Open.** During an upgrade, a faulty engine whose list arrives first can still have the others split their segments into many small files.
They are `lagging` in `status` meanwhile. Waiting for the third list would stop the upgrade while that engine is down, and any timeout only moves the case.
`ImportTest.OneEnginesListDoesNotSplitSegmentsBeforeTheThirdEngineStarts` is expected to fail.

**Tests.** `ImportTest.OneEnginesListDoesNotSplitSegmentsThatTheOthersAgreeOn`.
