# A pair that could not commit refused no order

- **Found by:** An independent test of the core, by a model (reproduction `stalled_pair_never_refuses_orders`).
- **Symptom:** Beside a crash and a liar, clients accepted orders that never committed, and `status` said `available`.
- **Cause:** Each renewed view was live from its start.
- **Fix:** A renewed pair is [not live](../stopped-log.md) while a signed order from before its start is uncommitted.
- **Test:** `StoppedLog.PairThatFailsInEachViewIsUnavailableUntilItCommits` and `StoppedLog.RenewedPairOfAnIdleLogIsAvailable`.
