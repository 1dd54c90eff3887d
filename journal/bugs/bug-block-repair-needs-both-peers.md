# One faulty peer prevented the repair of a block

**Found by.** A review of the fixes, by a model.

**Symptom.** A damaged block of output stayed damaged while one peer was down, lied or had the same damage.

**Cause.** Only equal copies from both peers could prove a block.

**Fix.** The engine's own [stored digest](bug-damaged-peer-confirms-forged-block.md) verifies one copy. A block without a digest still needs both.

**Tests.** In `OutputRepairTest`: `ABlockIsRepairedFromTheOnlyRunningPeer` and `ABlockIsRepairedBesideAForgedCopy`.
