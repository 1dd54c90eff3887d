# One engine's records defeated retention on an idle log

**Found by.** An independent test of the engines, by a model.

**Symptom.** A faulty engine logged 200 declarations per second on an idle cluster. Each replica's log grew by 0.5 MB/s, and
nothing was trimmed, whatever `retention_bytes` said. The replicas admit up to 1,000 per second.

**Cause.** A replica trims only below a certified snapshot. Records counted toward no snapshot on an idle log, so that the digests of
one snapshot would not cause the next.

**Fix.** The 4,096th record since the latest snapshot causes one. Correct engines log three per snapshot, so an idle log stays idle.
Counting records as bytes was rejected: with a tiny `snapshot_interval_bytes`, it restores the endless loop.

**Tests.** `SnapshotScheduleTest.FloodOfRecordsCausesSnapshotsOnAnIdleLog`.
