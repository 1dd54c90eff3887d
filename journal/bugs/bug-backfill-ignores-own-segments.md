# A backfill ignored the replica's own older segments

- **Found by:** a review of the code, by a model.
- **Symptom:** Entries that the replica had on disk from before an installation stayed unreadable, if one peer had
  also installed a checkpoint and the other lied.
- **Cause:** The backfill ended once both peers had answered that they have nothing older.
- **Fix:** It then takes the ranges from its own files, and verifies their chain as it does a peer's. Damage ends it.
- **Test:** `Backfill.UsesItsOwnSegmentsOnceBothPeersHaveNothingOlder`. It was not run on real processes.
