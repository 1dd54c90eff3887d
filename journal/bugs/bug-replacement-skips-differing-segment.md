# A wiped engine skipped segments that differed between its peers

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After one flipped bit in an output file, or a rolling change of `snapshot_interval`, replacing two hosts in
turn ended streams as `kNotRetained`.

**Cause.** `OutputFetcher` silently skipped a segment unless both peers had the same boundaries and intact blocks.

**Fix.** Where the copies differ, it fetches their intersection, which each peer encodes as an `OutputSlice`. A peer with a
damaged block confirms the other's records by its [stored digest](bug-damaged-peer-confirms-forged-block.md). Differing copies are logged.

If a peer cannot confirm a block, the other's copy needs [a second signature](bug-only-copy-of-output-is-not-fetched.md).

**Cost.** A peer reads its whole segment for each slice. Copying gets at most half of the snapshot thread's time.

**Tests.** In `SnapshotTest`: `ABlockThatIsDamagedAtOnePeerIsFetched` and `SegmentsWithDifferentBoundariesAreFetched`.
