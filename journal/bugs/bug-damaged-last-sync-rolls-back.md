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

`bench/storage/measure_disk_durability.py --duration 2` ran `b2c1875` and `516364d` alternately on an otherwise idle 32-vCPU AMD EPYC
machine. The later commit has other fixes too. A bare sync took 124 to 180 us.

| Figure | One sync | Two syncs |
|---|---|---|
| p50 at 1,000 orders/s, us | 391, 424, 453 | 692, 758, 766 |
| p50 at 300,000 orders/s, us | 602, 553, 510 | 987, 518, 676 |
| p50 at 1.5M orders/s, us | 1,532, 1,286, 1,171 | 2,146, 1,729, 2,073 |
| Committed of 1.5M orders/s | 1.44M, 1.50M, 1.50M | 1.27M, 1.31M, 1.24M |
