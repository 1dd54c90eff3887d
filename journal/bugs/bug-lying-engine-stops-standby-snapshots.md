# A lying engine kept a standby without a snapshot

**Found by.** An independent test with lying nodes, by a model (reproduction `lying_engine_stops_standby_snapshots`).

**Symptom.** The standby stayed at `snapshot_index` 0.

**Cause.** The liar served a deleted snapshot one byte at a time, and a pending download was never abandoned.

**Fix.** A download that two engines have declined counts as failed after 10 s, so the standby changes to a later certified snapshot. Without one it goes on, because the third engine may be the only correct source.

**Tests.** `Fetcher.ReportsThePeersThatLackASlowObject` covers the fetcher's part. The suite has no engine that answers slowly.

**Still open.** The reproduction failed in 1 of 4 later runs, on a loaded host. The probable cause is a deleted output index that the liar serves in the same way. That is not confirmed.
