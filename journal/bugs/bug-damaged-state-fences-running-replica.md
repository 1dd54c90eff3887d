# A damaged `data/state` fenced a replica that had no replacement

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** After a checkpoint installation, the replica created `data/fenced` and exited with 2.
- **Cause:** The restarted threads took the process's epoch from the disk. A damaged file gave 0, so the register's
  epoch counted as another process's. The fix for [hung replicas](bug-hung-replica-fences-its-replacement.md) introduced this.
- **Fix:** The process keeps its last epoch in memory across every restart of its threads.
- **Test:** `test_damaged_state_does_not_fence_an_installing_replica` in `tests/cluster/test_retention.py`.
