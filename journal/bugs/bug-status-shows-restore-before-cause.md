# An engine's status showed a restore before its cause

- **Symptom:** `SnapshotTest.ASecondDivergenceStopsTheEngine` failed under ThreadSanitizer on a busy machine. Eight copies on two
  cores showed two different failures within 30 runs.
- **Cause in the product:** The snapshot thread handed a restore to the applying thread, and published its counts only after it had
  saved the manifest. Meanwhile `get_status()` had the new `restored_snapshot_index` and the old `divergence_count`. The counts of
  damaged and fetched snapshots had the same race, which two other tests could meet.
- **Cause in the test:** Its false output preceded the first snapshot. An engine that starts late fetches that snapshot, as it
  should, and so never diverged.
- **Fix:** The counts are published before the restore. The test's first divergence follows a snapshot that all three have accepted.
