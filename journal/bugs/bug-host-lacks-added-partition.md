# A host could not start after a second `add-partition`

- **Found by:** An independent test of markets, by a model (reproduction `host_cannot_start_after_second_add_partition`).
- **Symptom:** A host of partitions 1 and 3 exited with "has no partition 2", and ran none of its nodes.
- **Cause:** Only the new partition's hosts got its `cluster.toml`, and a market's directory can have no gap.
- **Fix:** `add-partition` writes that file into every bundle.
- **Tests:** `test_every_host_gets_the_configuration_of_an_added_partition` in `tests/cluster/test_market_completeness.py`.
