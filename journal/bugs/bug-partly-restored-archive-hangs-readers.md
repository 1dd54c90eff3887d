# A partly restored archive blocked readers

- **Found by:** Independent tests of recovery and of storage, by models.
- **Symptom:** `first_index` was 1, `tail` timed out and `wait-healthy` failed.
- **Cause:** A missing `segments/start` meant index 1.
- **Fix:** The log starts after the last missing segment. Backfill fetches what peers have before that.
- **Test:** `test_a_restored_log_starts_after_the_last_missing_segment` in `tests/cluster/test_archive_chain.py`.
