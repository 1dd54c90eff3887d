# A paused replica never returned under load

- **Found by:** An independent test of the limits, by a model (reproduction `paused_replica_never_returns_under_load`).
- **Symptom:** After a pause of 0.3 s under 2M orders/s of 10,000 sessions, the replica stayed about 0.1M orders behind until the load ended.
- **Cause:** A replica that was behind did more work per order than a member. One order beyond its session's window made the lane hash and hold that whole batch singly,
  and the fetch then removed and acknowledged each singly. Orders that no commit refunded counted as waste, which paused a correct client's link.
  And each attempt to follow the leader's cuts reset all 80,000 slots, for a fifth of a lane's time.
- **Fix:** A non-member that is far behind skips the firms' orders unread. A reset visits only the slots that have diverged. See [rejoining](../rejoining-under-load.md).
- **Cost:** If a member fails meanwhile, the clients must resend the orders that were outstanding.
- **Tests:** `LaneStageTest.ReplicaThatIsFarBehindSkipsOrdersAndChargesNothing`, and `test_replica_returns` in `rejoin_campaign.py`.
