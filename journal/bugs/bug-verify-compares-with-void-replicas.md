# `verify` rejected a correct fail-back copy

- **Found by:** A test of the documented fail-back after an unplanned promotion, by a model.
- **Symptom:** `verify DIR --archive COPY` printed `DIFFERS from replica-0` and exited with 1, although the copy had the promoted site's log.
  An operator could have deleted it.
- **Cause:** `DIR` still had the old replicas, whose logs end with void entries, and the comparison ignored generations.
- **Fix:** It skips a replica that has void entries and is of an earlier generation than the archive.
- **Test:** `test_a_fail_back_copy_is_not_compared_with_void_entries` in `tests/cluster/test_standby.py`.
