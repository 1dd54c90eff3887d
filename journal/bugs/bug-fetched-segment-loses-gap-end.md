# A fetched segment that was lost before it was archived was not fetched again

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** A segment was fetched for the archive, and damaged while it awaited `archive_command`. The gap stayed, although both peers had the entries.
- **Cause:** The fetch erased the gap's end from `archive-gaps`, before its last entry was archived.
- **Fix:** The end stays until then. A backfill skips it while a segment file has that entry.
- **Test:** `Backfill.RefetchesAFetchedSegmentThatIsLostBeforeItIsArchived`.
