# With retention, a failing disk ended the replica

- **Found by:** an independent test of storage, by a model.
- **Symptom:** It exited with 1 once its peers had trimmed its next batch.
- **Cause:** The installation wrote outside the writer's retry loop.
- **Fix:** An installation waits while `disk_error` is set. It and the reopening of the storage are retried after a
  system error. A failure to store the next epoch still ends the process, as in any start.
- **Test:** `test_installation_is_retried_after_a_write_error` in `tests/cluster/test_retention.py`.
