# An open stream ignored fetched output

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A slow reader's stream hung, or ended as `kNotRetained`, after one engine was wiped and another then stopped
or was wiped. A new reader got every message.

**Cause.** The wiped engine moved the stream's cursor past the output that it had yet to fetch. A cursor never moves back.

**Fix.** On inserting a fetched segment, the engine closes each link with a stream that has skipped a gap. The reader
redials and reopens its streams.

**Tests.** `SnapshotTest.AnOpenStreamGetsFetchedOutput`.
