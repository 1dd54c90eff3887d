# A failed write lost an engine's output

**Found by.** An independent test of clients, by a model.

**Symptom.** After two engines' disks were full for 2 s, a stream ended as `kNotRetained`.

**Cause.** The writer dropped the blocks, and the engine signed the snapshot after them.

**Fix.** The writer retries, and no later snapshot is signed meanwhile. Cost: an engine whose disk stays full
stops applying entries.

**Tests.** `DurabilityTest.FailedWriteOfOutputIsRetried`.
