# An open stream ignored a repaired block

**Found by.** An independent test of the fixes, by a model.

**Symptom.** With two engines serving, a stream delivered nothing after a damaged block, even once that was repaired.

**Cause.** Its cursor had skipped the block, and only a fetched segment made readers reopen their streams.

**Fix.** A repair also closes the links whose streams have skipped messages.

**Tests.** `SnapshotTest.AnOpenStreamGetsARepairedBlock`.
