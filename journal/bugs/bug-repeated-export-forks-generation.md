# A second recovery after a refused import forked the log

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** `--import` refused on the third host and advised a new export. The other two then refused the second
  recovery with "import once", and two different logs ran as generation 2.
- **Cause:** `--import` compared only generation numbers, and a start did not compare its log with `cluster.toml`.
- **Fix:** Until a host has run in a generation, a recovery that saw its imported log replaces that log. Afterwards the
  import says that no host may use the other recovery. A first start refuses a log that does not end where
  `cluster.toml` starts the generation.
- **Test:** `test_repeated_recovery_replaces_an_import` and `test_import_does_not_replace_a_generation_that_ran` in
  `tests/cluster/test_recovery_safety.py`.
