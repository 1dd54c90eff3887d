# A running engine did not repair a removed directory

**Found by.** An independent test of the connectors, by a model (reproduction `removed_engine_directory_is_not_repaired`).

**Symptom.** Without `snapshots/` or `output/`, it stayed `lagging` until a restart.

**Cause.** Only a start created them.

**Fix.** The check for missing files creates them too, as does the retry after a missing path.

**Tests.** `SnapshotTest.RemovedDirectoriesAreRepaired`.
