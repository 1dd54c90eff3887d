# A successor deleted a key that other partitions accepted

- **Found by:** An independent test of markets, by a model (reproduction `rebuilding_partition_0_deletes_current_operator_key`).
- **Symptom:** Partition 0 was rebuilt from a copy that lacked the latest rotation. The new directory could not administer the other partitions.
- **Cause:** The market's key files followed partition 0's log alone.
- **Fix:** A key file stays if any partition accepts it. If a late log has one of its former keys, the rotation is marked incomplete, so `rotate-key` completes it.
- **Tests:** `test_a_promotion_keeps_the_operator_key_that_one_copy_lacks` in `tests/cluster/test_market_outages.py`.
