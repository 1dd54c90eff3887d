# A file with void entries was dropped with its valid ones

- **Found by:** a review of the code, by a model.
- **Symptom:** An archive lacked the first segment of a new generation. `tail DIR --archive` then skipped the valid entries of the
  old generation's last file, and exited with 0. A restore renamed that whole file to `.void`.
- **Cause:** Only a link to the next file showed where a file's valid entries end.
- **Fix:** Without a link, the first void index in `cluster.toml` shows it. Readers return the entries before it, and
  fail at the gap. A restore keeps them in a segment before the log's start.
- **Later:** A damaged or overlapped file was still left out. `archive-manifest.md` has the fix that replaced this one.
- **Test:** `test_valid_entries_of_an_unlinked_void_file_stay_readable` in `tests/cluster/test_archive_chain.py`.
