# `export` without `--since` failed while the log was trimmed

- **Found by:** A review of the code, by a model; then reproduced under load.
- **Symptom:** 8 of 8 runs failed with "has trimmed index".
- **Cause:** The range started at the oldest entry, which had to outlast the search, the signing and the start of the
  transfer.
- **Fix:** The error names the cause and advises `--since`. Skipping ahead [omitted retained orders](bug-export-skips-retained-entries.md),
  so `export` still fails in this case. An `--until` before the retained log is an error.
- **Test:** `test_export_does_not_skip_ahead_while_the_log_is_trimmed` in `tests/cluster/test_slow_subscribers.py`.
