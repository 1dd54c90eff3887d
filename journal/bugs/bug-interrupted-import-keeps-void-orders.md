# An interrupted import gave void orders the next generation

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After ENOSPC in `--import`, the replica started with the new `cluster.toml` and delivered 100 void
  orders.
- **Cause:** The import raised the generation in `state` before it detached the void segments. The other order would
  leave a cut log in the old generation.
- **Fix:** The file `importing` exists from the first change to the last. A start, `--export` and `recover` refuse it,
  and the import can be repeated with either `cluster.toml`.
- **Test:** `test_interrupted_import_must_be_completed` in `tests/cluster/test_recovery_safety.py`.
