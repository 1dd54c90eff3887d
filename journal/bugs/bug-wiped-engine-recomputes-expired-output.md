# A wiped engine recomputed all expired output

**Found by.** An independent test of the connectors, by a model (reproduction `wiped_engine_recomputes_expired_output`).

**Symptom.** With 10 MiB of retention it replayed the whole log and stored 288 MB, which it then deleted.

**Cause.** It never exceeded the limit by fetching, so nothing counted as trimmed. The replay kept each segment until its end.

**Fix.** Output that no peer has counts as trimmed if another segment of the largest stored size would exceed the limit. A replay
that still runs holds only about one limit of segments. Cost: a smaller segment that would have fitted is not recomputed.

**Tests.** `SnapshotTest.AWipedEngineRecomputesNoExpiredOutput`.
