# Two failovers from one `cluster.toml` get the same generation

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Two runs of `init --from-cluster` gave equal generations, so a reader cannot distinguish their logs.
- **Cause:** A successor's generation is that of the file [plus 10](bug-successor-reuses-generation.md).
- **Fix:** None yet.
- **Test:** `test_two_successors_of_one_config_have_different_generations` in `tests/cluster/test_standby_state.py`,
  which is expected to fail.
