# A failed export counted as a lost host

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** `recover` accepted an interrupted export, or the previous recovery's, and `--import` then cut that host's
  longer log.
- **Cause:** The export wrote in place, and `--import` checked a host only if the recovery had found a log of it.
- **Fix:** An excerpt gets its name once it is complete. `--import` checks every host whose directory had any file.
- **Test:** `test_failed_export_does_not_declare_a_host_lost` in `tests/cluster/test_recovery_files.py`.
