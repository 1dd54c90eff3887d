# A restart forgot a gap that was recorded on a full disk

- **Found by:** an independent review of recent fixes, by a model.
- **Symptom:** After a failed write of `archive-gaps` and a restart, the replica did not fetch that gap.
- **Cause:** The removal proceeds without the write, to free space, and nothing repeated the write.
- **Fix:** The trimmer repeats it after each removal, and when it is idle.
- **Left open in 0.3:** A restart before any write has succeeded still loses the end. `archived_first_index` shows the gap, and
  `Backfill.RestartBeforeAnyWriteOfTheArchiveGapsFetchesTheGap` was expected to fail.
- **Test:** `Backfill.RetriesAFailedWriteOfTheArchiveGaps`. It was not run on real processes.

**Fixed in 0.4.** `Backfill.RestartAfterAnExpiryOnAFullDiskFetchesTheGap` shows it.
