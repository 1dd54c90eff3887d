# A running engine does not notice a deleted output segment

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After all three files of a segment were deleted, `wait-healthy` passed. With another engine stopped, firms
could not read that output.

**Cause.** The scrubber lists the index files on disk, and the fetcher looks only below the last restored snapshot.

**Open.** No fix has been tried. It must tell a lost segment from one that retention or a restore has removed.

**Tests.** `test_running_engine_fetches_a_deleted_output_segment` is expected to fail.
