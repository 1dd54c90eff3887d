# A damaged older snapshot was not fetched again

**Found by.** A lead from an independent test, by a model. The tests below reproduced it.

**Symptom.** The engine had one snapshot until the next interval, and let its replica trim up to that one.

**Cause.** Engines offered, served and fetched only their newest snapshot.

**Fix.** The store lists the deleted snapshots that it still needs, and keeps the log for them. The engine
fetches each with its known certificate, or with both peers' votes if the header was damaged.

**Tests.** `SnapshotTest.AnOlderOneWithADamagedHeaderIsFetchedAgain` and `test_snapshot_scrub.py`.
