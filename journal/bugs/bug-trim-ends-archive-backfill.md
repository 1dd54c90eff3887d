# A trim ended a backfill for the archive

- **Found by:** a review of the code, by a model.
- **Symptom:** If a backfill stalled for 30 s or exceeded the hold limit, and the replica trimmed, its archive kept a
  gap, even after a restart.
- **Cause:** A backfill extended only the log's start. The trim discarded the only trusted position at the gap's end.
- **Fix:** The trimmer first stores that position in `archive-gaps`. The backfill continues from there, and leaves its
  segments before the log's start, where the trimmer archives and removes them. Nothing is fetched twice, and a silent
  peer still cannot hold the log. If the disk has no space for that file, the position lasts only until the process
  ends. Entries that both peers trim first are only in their archives.
- **Test:** `Backfill.ArchiveIsCompletedAfterATrim`, and the two tests after it.
