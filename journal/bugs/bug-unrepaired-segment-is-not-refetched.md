# A segment that expired unrepaired stayed missing from the archive

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The archive kept the gap, although a peer that returned had the entries.
- **Cause:** A backfill for the archive needs a position at which the gap ends. Only the log's start was recorded, and
  not in a replica with its original log.
- **Fix:** Before it deletes a segment whose last entry is not archived, the trimmer adds the next file's parent to
  `archive-gaps`. Before the log's start, the chain has not verified that position. But the replica wrote that file from its own
  committed log and archives it too, so the fetched entries are as trusted as their successors in the archive.
- **Cost:** While no peer has the entries, the replica asks both every 5 s.
- **Tests:** `Backfill.FetchesADamagedSegmentBeforeArchivedEntries` and
  `Backfill.FetchesASegmentOfTheOriginalLogThatExpiredUnrepaired`. They were not run on real processes.
