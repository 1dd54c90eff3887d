# An old import on two wiped hosts forked the running generation

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Both imports of the previous recovery succeeded, and generation 2 acknowledged indexes a second time.
- **Cause:** The repeatable import took missing files for proof that no node had run in the generation.
- **Fix:** With the new `cluster.toml`, each node needs files of the previous generation, of an interrupted import, or
  of an import after which it never started.
- **Test:** `test_import_of_the_running_generation_is_refused_after_a_loss_of_disks` in
  `tests/cluster/test_recovery_safety.py`.
