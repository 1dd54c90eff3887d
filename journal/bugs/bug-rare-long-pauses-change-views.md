# Hosts that lost 1 to 3% of their cycles changed the view for ever

- **Found by:** the simulator, while reproducing [another bug](bug-restarted-replica-suspects-its-peers.md). The scenarios had covered only 10% and more.
- **Symptom:** In a rack, with pauses of 1 to 20 ms, ten runs of 2 s had 29 view changes at 1% and 44 at 3%. A replica was on probation for 78 and 89% of the time.
- **Causes:**
  1. The timeout covered pauses above 8 ms only while 1.4 s held 25 ms of them.
  2. Once it did, "signed orders wait for it" ended a view about every 4 s. Clients sign only during a pause, so every signed sample was late, and that score never fell.
- **Fix:** Three pauses of 8 ms or more within 20 s of load also count as frequent, and a lane's own paused time lowers its signed scores. The same runs, and ten at 2%, change no view once each host has had three.
- **Cost:** If both remaining replicas have had three such pauses, a hung leader stops commits for 48 ms instead of 8 ms, for up to 20 s. A liar can delay signed orders for the share of the time in which the other hosts pause.
- **Not fixable:** The [first pauses](../liveness-limits.md#the-first-withheld-cycles-replace-a-member), and those of one host beside two quiet ones, still replace a member.
- **Tests:** `LatencyBound.RareLongPausesChangeNoViewOnceEachHostHasHadThree` and `PauseMeterTest.ThreeLongPausesCountFor20Seconds`.
