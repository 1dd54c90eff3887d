# A slow copy of own segments ended a backfill

- **Found by:** a review of the code, by a model.
- **Symptom:** If copying one of the replica's own older segments took over 10 s, the backfill ended without those entries.
- **Cause:** The timeout against a slow peer also applied to the local copy, which is not retried.
- **Fix:** A local copy has no timeout. Each step advances it or ends it.
- **Test:** `Backfill.CopyOfItsOwnSegmentsDoesNotTimeOut`. It was not run on real processes.
