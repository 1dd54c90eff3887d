# A market's service kept running without one partition

- **Found by:** An independent test of the connectors, by a model (reproduction `connectors_market_publisher_abandons_partition`).
- **Symptom:** A publisher's process met a new key with an old `cluster.toml`, and never started again. The others continued.
- **Cause:** The parent dropped a process that exited with 0 or 2.
- **Fix:** It restarts every process, after 3 s if it exited with 2. The command ends if all have exited with 2.
- **Tests:** `test_a_service_logs_every_line_and_restarts_a_partition_with_bad_input` in `tests/cluster/test_market_completeness.py`.
