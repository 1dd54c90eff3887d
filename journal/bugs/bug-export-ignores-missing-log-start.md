# `recover --export` accepted a trimmed log without `segments/start`

- **Found by:** a review of the code, by a model.
- **Symptom:** The export exited with 0 where `recover` [refuses](bug-missing-log-start-empties-recovery.md).
- **Cause:** It lacked that check. If it finds no later start, it writes the log's own into the excerpt, which is index 1
  without the file. `recover` then cannot see that the file was missing.
- **Fix:** The export refuses too.
- **Test:** `test_recovery_refuses_a_trimmed_log_without_its_start` in `tests/cluster/test_retention.py`.
