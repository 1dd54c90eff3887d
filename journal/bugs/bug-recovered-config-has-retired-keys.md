# The recovered `cluster.toml` had retired keys

- **Found by:** An independent review, by a model (reproduction `recovered_config_restores_retired_keys`).
- **Symptom:** Added and rotated firms could not connect, and the memory nodes answered a retired operator key.
- **Cause:** `recover` saved one host's file, which no key command had updated.
- **Fix:** `--confirm` and `--import` write the keys of the kept log. A directory that made a void rotation of an operator's or the gateway's key keeps its entry, which the repetition needs.
- **Tests:** `test_an_outdated_configuration_gets_the_keys_of_the_log` in `tests/cluster/test_recovery_results.py`.
