# A restored archive brought back void entries after a disputed recovery

- **Found by:** A reading of the code, by a model.
- **Symptom:** Before the new generation's first entry, the replica continued its log with the archive's.
- **Cause:** A disputed recovery keeps entries beyond its index, so a start ignored that index.
- **Fix:** It applies to restored files, unless the replica's own log confirms them. Files that 0.3.0 archived have
  ordinary names, so they still count as the replica's own.
- **Test:** `test_a_restored_replica_serves_no_void_entry` in `tests/cluster/test_archive_chain.py`.
