# `--import` on a memory node's host falsely reported "already imported"

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With the new `cluster.toml` in place, the memory nodes were not reset, and the cluster committed nothing.
- **Cause:** The test for a completed import covered only replicas.
- **Fix:** It also requires each memory node's initial record of the new generation. A memory node without a record
  may have run in it, so the import then asks for the previous `cluster.toml`. The reproduction was adapted to follow
  that advice.
- **Test:** `test_import_with_the_new_config_resets_outdated_memnodes` in `tests/cluster/test_recovery_safety.py`.
