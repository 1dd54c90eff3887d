# `rotate-key` exited with 2 after its entry had committed

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With an unreadable `operator-0.key`, `rotate-key operator-0 --operator 1` reported bad input, although the replicas had
  replaced the key.
- **Cause:** The command read the old file, to keep it as a former key, only after the commit. Any other input error after a commit also gave 2.
- **Fix:** It reads that file first. In every operator's command, an error after a commit exits with 1 and names the entry.
- **Test:** `test_unreadable_operator_key_file_fails_before_the_commit` and `test_error_after_the_commit_names_the_entry` in
  `tests/cluster/test_repeated_key_commands.py`.
