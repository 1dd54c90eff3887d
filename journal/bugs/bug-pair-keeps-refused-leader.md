# A pair never replaced a leader whose clock was ahead

- **Found by:** An independent test of the core, by a model (reproduction `pair_never_replaces_leader_whose_clock_is_ahead`).
- **Symptom:** 33 views in 15 s had the same leader, and none committed.
- **Cause:** The next pair kept the leader whenever it was a member.
- **Fix:** A renewed pair [swaps its roles](../stopped-log.md).
- **Test:** `StoppedLog.PairReplacesALeaderWhoseClockIsAhead`.
