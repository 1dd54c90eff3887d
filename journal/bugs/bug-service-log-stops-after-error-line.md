# The log of a market's service stopped at a line with `error:`

- **Found by:** An independent test of markets, by a model (reproduction `spare_log_stops_after_first_error_line`).
- **Symptom:** After a spare's engine had printed an error, no later line of that partition appeared.
- **Cause:** The parent took it for the start of the process's final error, and buffered the rest.
- **Fix:** A service's lines pass at once.
- **Tests:** `test_a_service_logs_every_line_and_restarts_a_partition_with_bad_input` in `tests/cluster/test_market_completeness.py`.
