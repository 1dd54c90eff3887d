# SIGTERM during a start left the state in shared memory

- **Found by:** an independent test of storage, by a model.
- **Symptom:** The replica exited with 0, and was recovering after a reboot.
- **Cause:** A shutdown record may carry only a confirmed epoch, and the threads stopped before the confirmation.
- **Fix:** A shutdown waits up to 3 s for it. If two memory nodes fail at that moment, the replica still keeps its
  buffer, and warns.
- **Test:** `test_shutdown_during_start_moves_the_buffer_to_disk` in `tests/cluster/test_node_files.py`.
