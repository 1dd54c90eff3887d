# A segment that was copied with the clock set back was not checked

- **Found by:** a review of the code, by a model.
- **Symptom:** A replica started with another cluster's segment. A restore by the runbook, which deletes
  `segments/start`, was always checked.
- **Cause:** Any change time before the last start counted as checked.
- **Fix:** A start records the change times that it has checked. Left open in 0.3: a clock that is set back into the replica's
  last run, to a time that fits the order of its segments. Ruling that out needs either a record of every close, link
  and repair, or a read of every segment at each start. A record still misses a copy that gets the original's change time,
  as in the test: `lstat` can then return the same for both files, and only a read tells them apart. That
  [makes a restart's time grow with the log](bug-start-reads-every-segment.md).
- **Test:** `test_a_start_checks_a_segment_that_was_copied_with_the_clock_set_back` in
  `tests/cluster/test_archive_chain.py`, which passes since [the manifest](../node-manifest.md) replaced the change times.

**Fixed in 0.4,** which uses no file times for this: `test_a_start_checks_a_segment_that_was_copied_with_the_clock_set_back`.
