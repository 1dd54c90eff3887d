# A file with void entries was dropped with its valid ones

- **Found by:** a review of the code, by a model.
- **Symptom:** An archive lacked the first segment of a new generation. `tail DIR --archive` then skipped the valid entries of the
  old generation's last file, and exited with 0. A restore renamed that whole file to `.void`.
- **Cause:** Only a link to the next file showed where a file's valid entries end.
- **Fix:** Without a link, the first void index in `cluster.toml` shows it. Readers return the entries before it, and
  fail at the gap. A restore keeps them in a segment before the log's start.
- **Limit:** The file is still left out, and kept as `.void` by a restore, if it is damaged at its end or at that index, or if another
  file of the log starts within its valid entries. `tail` without `DIR` knows no void index, and starts after it.
- **Test:** `test_valid_entries_of_an_unlinked_void_file_stay_readable` in `tests/cluster/test_archive_chain.py`.
