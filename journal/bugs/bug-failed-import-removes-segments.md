# A failed import left a host without its newest segments

- **Found by:** a review of the code, by a model.
- **Symptom:** After a kill during `recover --import`, the host had 273 of its 1,506 entries. After a read error, a valid
  segment had been replaced by one with a page of zeros. Only the recovery's directory still had those entries.
- **Cause:** If the excerpt contained the host's log, the import deleted the segments before it copied them. It checked for
  read errors only after the copy.
- **Fix:** It replaces such segments from the newest to the oldest, and deletes last. A read error ends a copy before it
  replaces a file.
- **Cost:** The import needs free space for one segment, or for the excerpt if its segments have other boundaries.
- **Test:** `test_failed_import_removes_no_entry` in `tests/cluster/test_node_files.py`.
