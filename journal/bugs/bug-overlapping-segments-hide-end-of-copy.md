# Overlapping segments hid the end of a copy

- **Found by:** An independent test of recovery, by a model.
- **Symptom:** `init --from-archive` dropped 1,000 synced orders and exited with 0.
- **Cause:** The file whose name sorted last was taken for the end.
- **Fix:** `link_segment_files` follows positions backwards from the highest tip. Opening an archive, and starting a
  replica, now read both ends of each segment, on up to 16 threads.
- **Test:** `test_a_segment_within_the_last_one_does_not_end_the_copy` in `tests/cluster/test_archive_chain.py`.
