# A segment that was fetched for the archive was deleted unarchived

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** After archiving a damaged segment, a replica fetched a valid copy and removed it without running
  `archive_command`. Its archive kept the gap.
- **Cause:** The archiver remembers finished damaged segments by id. A replacement of files cleared only the ids from
  the log's start on, and a backfill writes before that start.
- **Fix:** A backfill clears the ids from its range's start on. A command that is still running for a replaced file does
  not finish the replacement.
- **Test:** `Backfill.ArchivesTheReplacementOfARemovedDamagedSegment`, and the two tests after it.
