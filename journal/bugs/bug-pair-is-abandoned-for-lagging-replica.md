# A working pair was abandoned for a replica that was far behind

- **Found by:** an independent test of limits, by a model, as a lead without a script.
- **Symptom:** After a restart under load, the logs had 3 to 14 view changes with "the view change did not finish in time".
- **Cause:** Any peer that answered pings counted as a replacement. One stall of a timeout then ended the pair, for one that had to fetch millions of orders first.
- **Fix:** `FailureDetector::is_far_behind` compares the peer's committed position with this replica's of 62 to 125 ms ago. Such a peer replaces no slow member, a stall is
  waited out for two more timeouts, and a partner that answers is preferred. A liar cannot keep the third replica behind, because that one learns the position from the memory nodes and fetches from both members.
- **Cost:** If a member dies while the third replica is far behind, the view change starts two failure timeouts later. The catch-up continues meanwhile.
- **Tests:** `MembershipRules.ReplicaThatIsFarBehindReplaces*` and `PairIsRenewedWhileTheThirdReplicaIsFarBehind`.
