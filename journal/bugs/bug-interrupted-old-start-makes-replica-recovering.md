# A replica whose last start under 0.3.0 was interrupted was recovering after the upgrade

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** `its state is of view 9, and its register is of view 15`, with intact files.
- **Cause:** 0.3.0 writes a seal that it has only read, and the [check of the register's
  seal](bug-erased-epoch-hides-replacement.md) took it for a replacement's.
- **Fix:** The first start after the upgrade stores a seal that the register holds under one of its own epochs.
  It does so again after a kill between the base and the seal. A seal that only the third node holds
  can still make it recovering, which is safe.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.StartThatAdoptedASealStaysIntactAfterAKill`.
