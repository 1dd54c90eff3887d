# Abandoned output writes stayed in the backlog

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** After a restore on a full disk, the backlog never returned to 0. At 256 MiB the engine stops
applying entries.

**Cause.** Skipped write jobs did not subtract their bytes.

**Fix.** A restore resets the backlog.

**Tests.** `DurabilityTest.ARestoreClearsTheBacklogOfAbandonedWrites`.
