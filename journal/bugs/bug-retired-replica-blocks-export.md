# A crashed and retired replica could not be exported

- **Found by:** An independent test of recorded histories, by a model (reproduction `retired_replica_blocks_recover`).
- **Symptom:** `recover --export` asked for a start and a clean stop, and that start exited because the replica was retired.
- **Cause:** Only a running replica saved its buffer.
- **Fix:** The export opens the replica's storage and shuts it down, which needs no key.
- **Tests:** `test_an_export_has_the_orders_in_the_buffer_of_a_killed_replica` in `tests/cluster/test_recovery_results.py`.
