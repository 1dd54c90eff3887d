# `recover` of a backup raised the running cluster's generation

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** At their next start, the original replicas moved their logs aside. No release had this bug.
- **Cause:** Both directories linked to one `cluster.toml`, and `recover` wrote through the link. Its locks cover only
  its own directory.
- **Fix:** `recover` replaces the link, as in 0.3.0. Key commands still write through it.
- **Test:** `test_recovery_keeps_the_target_of_a_linked_config` in `tests/cluster/test_recovery_files.py`.
