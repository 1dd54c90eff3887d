# A recovery made every snapshot void

**Found by.** Independent tests of connectors and recovery, by a model.

**Symptom.** After `recover` on a trimmed log, all engines stayed at index 0.

**Cause.** Both stored snapshots could be above the replica's durable index.

**Fix.** The replica reports that index in a `ProgressAnswer`. The engine also keeps the newest snapshot at or
below it, and its successor. Cost: up to two more snapshots on disk.

**Tests.** `DurabilityTest.KeepsTheNewestSnapshotOfTheDurableLog` and
`RetainsTheWholeLogUntilASnapshotIsDurable`.
