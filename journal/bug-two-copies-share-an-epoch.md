# Two processes of one replica shared an epoch

- **Found by:** an independent test of the core, by a model.
- **Symptom:** A replica whose disk hung during its start kept running beside its replacement.
- **Cause:** Both read the same epoch and chose its successor, and each took the other's raise for its own.
- **Fix:** A start reads its register again after it has stored the epoch, and is fenced if two nodes show a higher one.
  A raise that is confirmed over 1 s after that read is followed by another epoch. Two starts whose read and raise
  interleave within that second can still share an epoch; excluding that needs a start nonce in the register. A random
  part in the epoch was rejected: an interrupted raise could leave one node above a wiped successor.
- **Test:** `test_replica_whose_disk_hung_in_its_start_is_fenced` in `tests/cluster/test_frozen_replica.py`, and
  `Restart.RaiseThatAPartitionDelayedDoesNotShareItsEpoch`.
