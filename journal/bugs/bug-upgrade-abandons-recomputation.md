# An upgrade abandoned the recomputation of output

**Found by.** An independent test of storage, by a model (reproduction `upgrade_abandons_recomputation`).

**Symptom.** Two engines lacked the same output and reported that the program does not reproduce it, although it did. Nothing
retried.

**Cause.** The request preceded the first import entry, so the replay took imported segments for chained ones.

**Fix.** A migrated engine waits for that entry, and any engine plans again when the import index changes.

**Second cause.** With that fix, 2 of 8 runs still ended without the output, and without an error. An engine fetched a segment inside
the gap during its replay, dropped the overlapping result, and took the remaining gap for the one that it had tried. The deficit
now includes the number of missing messages, so it replays again.

**Tests.** `ImportTest.RecomputationAwaitsTheFirstImport` and `ImportTest.RecomputationIsRepeatedIfAFetchedSegmentOverlapsItsResult`.
