# A removed `output/pending/` blocked snapshots

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** The engine signed no further snapshot.

**Cause.** Its writer repeated the listing of that directory for ever.

**Fix.** A missing directory counts as empty, and a restore creates it.

**Tests.** `DurabilityTest.ARemovedPendingDirectoryBlocksNoSnapshot`.
