# A replaced replica whose disk had hung fenced its replacement

- **Found by:** an independent test of the core, by a model.
- **Symptom:** When the old disk resumed, the replacement exited with 2.
- **Cause:** The restart after a checkpoint installation, and a start that met a higher epoch, both raised the epoch
  above whatever they read.
- **Fix:** Once a process has read or raised its epoch, a higher one on two nodes fences it, also across a restart of
  its threads.
- **Test:** `test_replica_whose_disk_hung_before_an_installation_is_fenced` and
  `test_replica_whose_disk_hung_in_its_start_is_fenced` in `tests/cluster/test_frozen_replica.py`.
