# A read error during a start deleted every session table

- **Found by:** an independent test of the core, by a model.
- **Symptom:** An intact replica had no table, so its next start moved the trimmed log aside.
- **Cause:** The start read all tables again to remove the damaged ones, including the one that it had loaded.
- **Fix:** It writes that table again from memory.
- **Test:** `test_read_errors_during_a_start_keep_a_trimmed_log` in `tests/cluster/test_retention.py`.
