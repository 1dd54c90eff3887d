# A cut file hid the missing segments after it

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** After a restore, `first_index` was 1, subscribers waited at the cut, and `wait-healthy` failed.
- **Cause:** A start took everything between a damaged file and the next one for that file's damage.
- **Fix:** Damage extends only to the last index in the file's name. A file with an ordinary name has no such bound.
- **Test:** `test_a_cut_file_does_not_hide_a_missing_segment` in `tests/cluster/test_archive_chain.py`.
