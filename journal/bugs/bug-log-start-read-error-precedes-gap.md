# A read error moved the log's start before a gap

- **Found by:** an independent test of the core, by a model.
- **Symptom:** `first_index` stayed 1, and `tail` timed out at the gap of an installation.
- **Cause:** A later read of `segments/start` failed, fell back to the oldest segment, and the start stored that.
- **Fix:** Only the step that follows the chain replaces an unreadable start, and only if it could read the segments.
  Every other read of that file fails.
- **Test:** `test_read_error_during_a_start_keeps_the_log_start` in `tests/cluster/test_retention.py`.
