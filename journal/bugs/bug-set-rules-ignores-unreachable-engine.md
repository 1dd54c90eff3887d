# `set-rules` ignored an engine whose replica was down

- **Found by:** an independent test of the connectors, by a model (reproduction `set_rules_ignores_unreachable_engine`).
- **Symptom:** It exited with 0, although that engine's logged build lacked the version.
- **Cause:** It read each build from the status of that engine's own replica, which could also lie.
- **Fix:** Each replica reports all three logged ranges as `declared_rules_versions`, and the command takes what two
  report.
- **Test:** `test_set_rules_counts_the_build_of_an_engine_whose_replica_is_down`.
