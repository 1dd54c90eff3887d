# `verify` and `recover` failed for firms that `cluster.toml` lacks

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** `verify` called a healthy replica damaged, and `--export` exited with 2.
- **Cause:** Only a running replica doubled its room for firms.
- **Fix:** The offline commands do too.
- **Test:** `test_offline_commands_accept_more_firms_than_the_config_has` in
  `tests/cluster/test_repeated_key_commands.py`.
