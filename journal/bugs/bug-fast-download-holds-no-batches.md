# A replica could install checkpoints forever

- **Found by:** `Installation.ReplicaReturnsWhileTheLogIsTrimmedUnderLoad`, which failed for 3 of 5 other seeds.
- **Symptom:** After each installation, the peers had already trimmed the next batch.
- **Cause:** A download that began at an offer could finish before the next periodic report, so the peers never held the batches after its table.
- **Fix:** The replica reports a download when it starts it.
- **Test:** `Installation.PeersHoldTheBatchesAfterEachInstalledTable`.
