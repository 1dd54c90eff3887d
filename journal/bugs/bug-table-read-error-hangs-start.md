# A read error during a start detached the log and hung

- **Found by:** an independent test of the core, by a model.
- **Symptom:** The replica moved all segments to `detached-1-1`, looped and ignored SIGTERM.
- **Cause:** The start read the newest table twice. The second read failed, so it continued a trimmed log from the empty
  table.
- **Fix:** `inspect_replica` fails if its table precedes the log's start, before any file changes.
- **Test:** `test_read_errors_during_a_start_keep_a_trimmed_log` in `tests/cluster/test_retention.py`.
