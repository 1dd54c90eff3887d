# `export` without `--since` omitted retained orders

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Under load with 17 s of retained log, it retried for 24 to 40 s, and exited with 0 without an order that
  had committed just before its start. With 3 s, it sometimes reported "the log retains no entry".
- **Cause:** After a trim, each retry skipped more of the retained entries, up to 63%. The false error compared the
  log's start with an outdated committed index.
- **Fix:** [Each attempt](bug-export-fails-while-log-is-trimmed.md) starts at the oldest retained entry. The committed
  index is read again before the log is reported as empty.
- **Test:** `test_export_does_not_skip_ahead_while_the_log_is_trimmed` in `tests/cluster/test_slow_subscribers.py`, and
  `ExportTest.LogThatIsTrimmedBeyondTheFirstCommittedIndexIsNotEmpty`.
