# On a busy host, a lying leader kept a lane's only firm slow

- **Found by:** an independent test of [an earlier fix](bug-only-firm-of-lane-changes-view.md), by a model. No release has the bug.
- **Symptom:** A `stall-under-timeout` leader kept the firm's median latency at 80 to 220 ms and was not replaced, at a load average of 3 per core.
- **Cause:** That fix counted the firm's late samples as prompt while blocks committed within the delay threshold. Pauses raise the threshold
  to tens of milliseconds, and the liar could add that to each order.
- **Fix:** The blocks must also commit within `minimum_failure_timeout_us`. In 64 simulated runs with pauses for 10 to 50% of the time, the liar
  stayed in 43 before this fix and in 23 after it: the same 23 as without the earlier fix, all at 33 or 50%, where the threshold is near the liar's delay.
  With a smaller allowance for signed samples instead, it stayed in 40.
  Side by side on a busy host, the finder's script ended above 30 ms in 1 of 15 runs, both with this fix and without the earlier one.
- **Cost:** While a host delays blocks by over `minimum_failure_timeout_us`, a lane's only firm can again cause view changes, at the bounded rate.
  That showed once on a busy host, and in none of 116 simulated runs with pauses for 10 to 50% of the time and delays of up to 300 ms.
  It did show on a path with a round trip of 12 ms, where every block is that slow: a firm that delayed its orders to one member by 70 to 80 ms changed the view.
  The limit is therefore at least four round trips (`SingleFirm.OnlyFirmOfALaneThatDelaysItsOrdersOnALongPathCausesNoViewChange`).
- **Test:** `LatencyBound.SlowLeaderOfTheOnlyFirmIsReplacedOnAHostThatWithholdsCycles`.
