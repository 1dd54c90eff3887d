# A snapshot took the reserve of the replica, and a full disk kept engines from starting

**Found by.** An independent test of the connectors, by a model (reproductions `connectors_snapshot_takes_replica_reserve`,
`connectors_partial_snapshot_is_never_deleted` and `connectors_full_volume_blocks_engine_start`).

**Symptom.** A snapshot that did not fit left no free byte on all three hosts, and its partial file stayed for good. No replica
stopped cleanly, and no engine started.

**Cause.** Only output checked the reserve. A failed replacement kept its temporary file. A start rewrote the format marker
before it deleted anything.

**Fix.** A snapshot must leave half of the reserve. A failed replacement deletes its file. A start first deletes partial files,
and writes the marker only if it differs.

**Tests.** `EngineStoreTest.ASnapshotLeavesHalfOfTheReplicasReserve` and
`EngineStoreTest.AStartFreesPartialFilesAndWritesNoNewOne`.
