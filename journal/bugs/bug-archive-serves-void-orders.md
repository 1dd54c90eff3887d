# Archives and restored replicas yielded void orders

- **Found by:** Independent tests of recovery and of storage, by models.
- **Symptom:** A verified extract had 603 void orders, and a restored replica served 1,000.
- **Cause:** Files were compared by index, so a longer void segment displaced the valid one.
- **Fix:** Only equal positions link files, from the newest generation backwards. Entries that no later generation
  confirms are checked against `cluster.toml`. A replica renames void files. `tail DIR --archive` now fails at void
  entries.
- **Test:** `test_an_archive_yields_no_void_entry` and `test_a_restored_replica_serves_no_void_entry` in
  `tests/cluster/test_archive_chain.py`.
