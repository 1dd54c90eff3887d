# Backfilled entries counted as archived after an upgrade

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After a restart they were trimmed without `archive_command`.
- **Cause:** The record of 0.3.0 covers the log from its current start, which a backfill lowers.
- **Fix:** The backfill first stores the record with explicit ranges.
- **Test:** `Backfill.CursorOfAnEarlierReleaseDoesNotCoverFetchedEntries`.
