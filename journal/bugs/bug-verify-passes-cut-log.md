# `verify` passed a cut log without checkpoints

- **Found by:** An independent test of suspected bugs, by a model.
- **Symptom:** Half of the log and all checkpoints were deleted on every replica, and `verify` exited with 0.
- **Cause:** It checked only the checkpoints that it found.
- **Fix:** A log that is trimmed or longer than the checkpoint interval needs a table on some replica. A log cut below
  one interval needed [another fix](bug-verify-passes-log-cut-before-checkpoint.md).
- **Test:** `test_verify_fails_for_a_cut_log_without_checkpoints` in `tests/cluster/test_archive_chain.py`.
