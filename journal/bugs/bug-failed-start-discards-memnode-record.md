# A memory node's failed start removed its shutdown record

- **Found by:** an independent test of storage, by a model.
- **Symptom:** After a start with the ports in use and a reboot, the memory nodes were blank.
- **Cause:** The record moved to shared memory before the listener was created, and nothing moved it back.
- **Fix:** `StateStore` writes the record when an exception ends the node.
- **Test:** `test_failed_memnode_start_keeps_the_shutdown_record` in `tests/cluster/test_node_files.py`.
