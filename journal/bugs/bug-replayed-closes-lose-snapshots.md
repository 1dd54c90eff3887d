# Snapshots of replayed closes were deleted before the replica linked them

**Found by.** An independent test of the archive fixes, by a model (reproduction `replayed_closes_lose_snapshots`).

**Symptom.** After the engines replayed 16 short days, an archive lacked one or two snapshots, and reported that.

**Cause.** The replica looks every 100 ms, and the engine kept only its two newest certified snapshots.

**Fix.** With an archive, the engine keeps each for at least a second. A replica that stalls for longer still misses one, and
reports it.

**Tests.** `EngineStoreTest.SnapshotsThatTheReplicaMayYetLinkAreKept`.
