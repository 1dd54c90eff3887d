# A promotion lost an added partition with a warning

- **Found by:** An independent test of markets, by a model (reproduction `promotion_loses_added_partition`).
- **Symptom:** The standby stayed `restorable`, and `promote` exited with 0 without the partition's orders.
- **Cause:** Both only logged the missing partition.
- **Fix:** The copy is not `restorable` while its log names more partitions than the standby copies. `promote` and `init --from-cluster` refuse without `--omit-missing-partitions`.
- **Tests:** `test_a_copy_without_an_added_partition_is_not_restorable` in `tests/cluster/test_promotion_checks.py`.
