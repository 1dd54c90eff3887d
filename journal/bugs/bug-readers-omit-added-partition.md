# `verify`, `tail` and `market-data` omitted an added partition

- **Found by:** A review of the documented limits, by a model.
- **Symptom:** From a directory that lacked an added partition, they covered the others without an error, and `verify` exited with 0.
- **Cause:** They took the partition count from the directory, and not from the log.
- **Fix:** `verify` replays the log after the newest session table to get the count. `tail` takes it from the entries that it reads, and queries the replicas if those
  are not the whole log. `market-data` and `tail --follow` use the standby's monitor.
- **Test:** `test_readers_report_a_partition_that_their_directory_lacks` in `tests/cluster/test_market.py`.
