# A backfill waited for a restart

- **Found by:** a review of the code, by a model.
- **Symptom:** A replica never fetched older entries that a peer got later, through its own backfill, a restore or an
  upgrade from 0.3.0.
- **Cause:** One empty answer from each peer ended the backfill for the life of the process.
- **Fix:** A replica that needs older entries asks both peers every 5 s, and resumes once one names a range. It also
  fetches the certificates of those entries.
- **Test:** `Backfill.ResumesOnceAPeerHasOlderSegments` and
  `CheckpointerTest.CertificatesAreFetchedOnceABackfillLowersTheLogStart`.
