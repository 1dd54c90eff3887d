# A replica with a full disk could not restart

- **Found by:** an independent test of storage, by a model.
- **Symptom:** After SIGTERM under load, a start at `disk_level` `full` exited with 2.
- **Cause:** The buffer refused the shutdown record's batches, because the disk had already been measured.
- **Fix:** The batches are restored before the first measurement.
- **Test:** `test_replica_starts_with_a_full_disk_and_an_uncommitted_batch` in `tests/cluster/test_node_files.py`.
