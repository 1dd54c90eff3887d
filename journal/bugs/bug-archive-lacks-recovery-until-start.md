# An archive learned of a recovery only at its replica's start

- **Found by:** An independent review, by a model (reproduction `archive_reader_prints_void_orders`).
- **Symptom:** Until then, `tail --archive` with the previous `cluster.toml` printed void orders.
- **Cause:** Only the replica wrote the manifest's part.
- **Fix:** `--confirm` on one host, and `--import`, pass that part to `archive_command` for each local replica.
- **Tests:** `test_an_archive_knows_a_recovery_before_its_replica_starts` in `tests/cluster/test_recovery_results.py`.
