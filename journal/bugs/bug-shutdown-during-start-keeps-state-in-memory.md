# SIGTERM during a start left the state in shared memory

- **Found by:** an independent test of storage, by a model.
- **Symptom:** The replica exited with 0, and was recovering after a reboot.
- **Cause:** A shutdown record may carry only a confirmed epoch, and the threads stopped before the confirmation.
- **Fix:** The record carries the last stored epoch. That was unsafe while a wiped successor could choose the same one. With
  [epoch ranges](bug-two-copies-share-an-epoch.md) it exceeds it, as `spec/replica_restart.pml` and
  `Restart.ShutdownRecordOfAnUnconfirmedEpochIsOlderThanAWipedSuccessor` check. The model shows that this relies on
  a start completing the previous raise. A shutdown no longer waits for the memory nodes.
- **Test:** `test_shutdown_during_start_moves_the_buffer_to_disk` in `tests/cluster/test_node_files.py`.
