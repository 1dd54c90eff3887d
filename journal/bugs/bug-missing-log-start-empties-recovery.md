# Without `segments/start`, `recover` offered only an empty log

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** The operator moved the unreadable file away. `recover` then advised `--truncate-at-damage`, which kept 0
  of 3,002 entries.
- **Cause:** A missing file means a log from index 1, so the trimmed prefix counted as damage.
- **Fix:** `recover` refuses, and asks for a start of that replica, which rebuilds the file from the chain.
- **Test:** `test_recovery_refuses_a_trimmed_log_without_its_start`.
