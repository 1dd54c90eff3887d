# `status` gave no advice in two states that need `recover`

- **Found by:** An independent test of the promises and a review, by a model (reproductions `vacant_seat_gives_no_advice` and `stalled_view_change_gets_no_advice`).
- **Symptom:** The log had stopped for good: a replica lost power during another's replacement, or no replica had the latest certified batches.
- **Cause:** `status` counted only recovering replicas and blank memory nodes.
- **Fix:** A vacant seat counts like a recovering replica. A replica reports `lacks_certified_batches` once both peers have answered pings for 25 s and served no batch of the view change's base. Two such reports give the advice.
- **Test:** `ClusterStatus.AdvisesRecovery*` and `StoppedLog.PairReportsCertifiedBatchesThatNoPeerServes`.
