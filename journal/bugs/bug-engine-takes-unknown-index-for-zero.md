# An engine took an unknown committed index for 0

**Found by.** A review of the fixes, by a model.

**Symptom.** An engine whose replica had trimmed its next entry and answered no progress query, with a second replica silent,
reported `running` at index 0 of 80. Engines also requested ticks before they knew the end of the log, and a stalled one
reported a `committed_index` of 0. Reproduced on mock replicas.

**Cause.** `LogFeed::get_committed_index()` returned 0 without a subscription or a quorum.

**Fix.** It returns nothing then, which counts as behind. `EngineStatus` has the highest index of all subscriptions.

**Tests.** In `DurabilityTest`: `AnEngineWithoutACommittedIndexLags`, `AnEngineWithoutACommittedIndexRequestsNoTick` and
`AStalledEngineKeepsTheReportedCommittedIndex`.
