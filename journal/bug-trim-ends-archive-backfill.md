# A trim ends a backfill for the archive

- **Found by:** a review of the code, by a model.
- **Symptom:** If a backfill stalls for 30 s and the replica trims, its archive keeps a gap, even after a restart.
- **Cause:** A backfill extends only the log's start, and `needs_older_segments` checks only the entry before that start,
  which the trim has archived.
- **Fix:** None yet. The replica would have to fetch the trimmed segments again, without looping once the peers lack the gap.
- **Test:** `Backfill.ArchiveIsCompletedAfterATrim`, expected to fail.
