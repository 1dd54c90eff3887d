# The only active firm of a lane got a correct replica replaced

- **Found by:** `test_firm_that_omits_a_replica_delays_only_itself` in `default_settings_campaign.py`, on network links of an idle host.
  Release 0.3.0 fails it too. It needs four lanes, which `init` chooses only with 24 cores.
- **Symptom:** A firm omitted a follower, and the leader left the view because "most firms' orders wait" for a correct member.
- **Cause:** A late sample counted against a member's vote if its order was in a block by then, however briefly. The forwarded resends
  took about one delay threshold, so most samples were in that state. The firm was alone in its lane, so no prompt sample lowered the score.
- **Fix:** While all recent samples of a lane are of one firm, a late one counts as prompt unless a block has taken the delay threshold
  (at most [`minimum_failure_timeout_us`](bug-leader-keeps-only-firm-slow.md)) to commit: the latest committed one, or the oldest uncommitted one. Lanes with several active firms are unchanged.
- **Cost:** A member can add that time to such a firm's commits on top of a delay of its echoes, which never counted. The firm is still told to sign.
  With one firm per lane, no behavior of the adversary raised a median latency in the simulator without host pauses, and the longest wait rose in two
  of 236 runs by over 1 ms: from 9 to 18 ms, and from 23 to 32 ms.
- **Test:** `LatencyBound.OnlyFirmOfALaneThatDelaysItsOrdersCausesNoViewChange`. `LeaderThatDelaysTheCutsOfTheOnlyFirmIsReplaced` bounds the cost.
  At load averages near 80, the cluster test with four lanes failed 10 of 16 runs before this fix and 5 of 16 after it. In 20 traced runs after it, three
  failed: one from blocks that took 12 ms, and two from [slow verification](bug-slow-verification-changes-view.md). Those runs precede the limit of `minimum_failure_timeout_us`.
