# A full disk for stdout stopped a market's services

- **Found by:** An independent test of the connectors, by a model (reproduction `connectors_full_log_disk_stops_market_gateway`).
- **Symptom:** The gateway and the publisher exited at their `ready` line, and any standby at its next report.
- **Cause:** They wrote like a command whose output is its result.
- **Fix:** A service drops a line that it cannot write, and warns once.
- **Tests:** `test_a_service_outlives_a_full_disk_for_its_output` in `tests/cluster/test_market_completeness.py`.
