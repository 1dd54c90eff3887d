# A write error just after an installation ended the replica

- **Found by:** a review of the fixes, by a model.
- **Symptom:** The replica exited with 1 if `data/state` could not be written when its restarted threads began their epoch.
- **Cause:** The [retries of an installation](bug-failing-disk-with-retention-ends-replica.md) ended when the threads started.
- **Fix:** That write is retried in the same way.
- **Test:** `test_failed_epoch_write_after_an_installation_is_retried` in `tests/cluster/test_retention.py`.
