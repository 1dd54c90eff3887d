# Damage to the last sync silently undid it after a power loss

- **Found by:** the design of disk durability, by a model, which accepted it as a limit.
- **Symptom:** With `durability = "disk"`, a replica started as intact without a vote that it had sent, and a memory node
  without a write that it had answered.
- **Cause:** The mark of a complete save was written after the only `fdatasync`, so a power loss removed it. Damage to
  that save then looked like an interrupted write.
- **Fix:** A replica syncs its entries and then its root. It writes no tentative root, but still loads those of 0.3.0.
  A memory node writes and syncs both slots in turn. Syncing only its complete sequence would not suffice: zeroing
  that page and the adjacent slot would restore the older slot. Neither format changes.
- **Cost:** Two `fdatasync` calls per save instead of one. Memory durability is unchanged. Files that 0.3.0 left in a power
  loss keep the ambiguity for that one start.
- **Tests:** `QueuedStoreTest.FlippedBitInTheNewestSyncedEntryIsDamageAfterAPowerLoss` and
  `StateFilesOnDisk.DamageAfterAPowerLossNeverYieldsAnOlderState` fail without the fix.
  `QueuedStoreTest.TentativeRootOfAnEarlierReleaseIsLoaded` and `test_released_data.py` open the released formats.
