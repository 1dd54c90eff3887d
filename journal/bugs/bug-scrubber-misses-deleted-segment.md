# A running engine did not notice a deleted output segment

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After all three files of a segment were deleted, `wait-healthy` passed. With another engine stopped, firms
could not read that output.

**Cause.** The scrubber listed the index files on disk, and the fetcher looked only below the last restored snapshot.

**Fix.** The engine keeps the set of segments that it has written and not removed, under the lock of their files. The
scrubber checks it every 10 s, and has the fetcher fill the range of each segment without a valid index file.

**Tests.** `test_running_engine_fetches_a_deleted_output_segment` and
`OutputRepairTest.ADeletedSegmentIsFetchedFromPeersWithOtherBoundaries`.
