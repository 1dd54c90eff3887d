# A lying leader combined silences that were seconds apart

- **Found by:** A review of the [earlier fix](bug-separate-silences-disconnect-live-session.md), by a model.
- **Symptom:** In the simulator, a client that always reached one follower got a disconnect entry.
- **Cause:** A follower accepted a withdrawn disconnect until it expired, because a correct leader may have proposed it already.
- **Fix:** It accepts it only for the time after which an idle leader counts as silent: one failure timeout plus two idle ping
  intervals. Later it suspects the leader, and counts no fault. A firm chooses when it sends a heartbeat, but not how long the
  withdrawal and the block take between replicas, so it cannot cause that view change.
- **Cost:** Silences within that time, 90 ms in a rack, still count as simultaneous. A leader of 0.3.0 ignores withdrawals, and
  is replaced if it proposes such an entry.
- **Test:** `Administration.LeaderThatIgnoresWithdrawalsCombinesNoSilences` and
  `HeartbeatThatCrossesADisconnectCausesNoViewChange`.
