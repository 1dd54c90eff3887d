# Without a cluster directory, readers covered only partition 0

- **Found by:** An independent test of the operator's tools, by a model (reproduction `tools_archive_readers_omit_partitions_without_directory`).
- **Symptom:** `verify COPY` passed although partition 1 was damaged, and `tail --archive COPY` printed half of a firm's orders.
- **Cause:** Only `cluster.toml` identified a market.
- **Fix:** Without it, each `PATH/partition-K` counts as a partition.
- **Tests:** `test_readers_without_a_directory_cover_every_partition` in `tests/cluster/test_market_completeness.py`.
