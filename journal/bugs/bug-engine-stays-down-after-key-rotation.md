# An engine stayed down after its key was rotated

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** It restarted between the copies of `cluster.toml` and its key, exited with 2, and systemd did not restart
  it.
- **Cause:** The temporary mismatch was an `InputError`.
- **Fix:** An engine's missing or wrong key is a `std::runtime_error`, so the exit status is 1.
- **Test:** `test_engine_without_its_rotated_key_exits_with_a_restartable_status` in
  `tests/cluster/test_repeated_key_commands.py`.
