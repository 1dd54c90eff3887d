# An engine that lagged at an upgrade reported a divergence

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** It also deleted its valid output since its last accepted snapshot.

**Cause.** It saved a snapshot in the new state version, where its peers had accepted one in the old version.

**Fix.** If the versions differ and the output checksums are equal, it restores the accepted snapshot, keeps
its output and counts no divergence.

**Tests.** `SnapshotTest.AnEngineThatLagsAtAnUpgradeKeepsItsOutputAndReportsNoDivergence`.
