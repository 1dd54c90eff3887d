# A working pair was abandoned for a replica that was far behind

- **Found by:** an independent test of limits, by a model, as a lead without a script.
- **Symptom:** After a restart under load, the logs had 3 to 14 view changes with "the view change did not finish in time".
- **Cause:** Any peer that answered pings counted as a replacement. One stall of a timeout then ended the pair, for one that had to fetch millions of orders first.
- **Fix:** `FailureDetector::is_far_behind` compares the peer's committed position with this replica's of 62 to 125 ms ago. Such a peer replaces no slow member, and a stall is
  waited out for two more timeouts.
- **A wrong first fix** also preferred any partner that answers. An independent test stopped the log with it (reproduction `lagging_replica_is_never_chosen`): a non-member learns only the positions
  of a view that has started, so it stayed behind while the other two renewed a pair that could not start. The choice of a partner again ignores the position.
- **Cost:** If a member dies while the third replica is far behind, the view change starts two failure timeouts later. The catch-up continues meanwhile.
- **Tests:** `MembershipRules.ReplicaThatIsFarBehindReplaces*`.
