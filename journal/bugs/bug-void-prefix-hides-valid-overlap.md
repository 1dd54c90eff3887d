# A partly void file hid the intact copy of its entries

- **Found by:** an independent test of recent fixes, by a model. It was a regression of the fix in `bug-void-file-hides-valid-entries.md`.
- **Symptom:** A restore cut an intact file where a partly void one started, and kept the rest as `.void`. If the void file was
  damaged there, `tail` stopped early. `verify` said "does not continue the chain" for the missing indexes after a valid prefix.
- **Cause:** `select_valid_prefixes()` always ended the previous file at the void file's parent. `verify` took the void tip for a file's end.
- **Fix:** The previous file is cut only if its overlap contradicts the void file. `verify` uses the last valid batch.
- **Tests:** `test_a_damaged_void_file_hides_no_entry_of_an_overlapping_file` and
  `test_valid_entries_of_an_unlinked_void_file_stay_readable` in `tests/cluster/test_archive_chain.py`.
