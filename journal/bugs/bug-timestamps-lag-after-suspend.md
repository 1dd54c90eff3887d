# Timestamps were wrong after a suspend or a step of all clocks

- **Found by:** the [design of log time](../log-time.md), by a model, which accepted it as a cost.
- **Symptom:** After a suspend of all hosts or a forward step of all clocks, timestamps lagged for 60 s. After a backward
  step they stay ahead for 64 times the step.
- **Cause:** The monotonic clock omits a suspend, so the wall clock seemed to step. A forward step is deferred, because a
  timestamp cannot be taken back.
- **Fix:** `CLOCK_BOOTTIME` counts a suspend, and nobody can set it. Its gain over the monotonic clock now applies at
  once. That costs one more clock read per 100 us. A pause that a hypervisor hides from the guest still looks like a step.
- **Tests:** `test_timestamps_follow_a_suspend_of_all_hosts`, which fails without the fix, and
  `LogClockTest.SuspendAppliesAtOnceAndAConcurrentStepDoesNot`.

## Steps remain

No rule of the replicas can handle them, so the operator [corrects log time](../time-correction.md).

**Forward.** In one run all clocks were a day behind and are corrected. In another they were right, jump by a day and return
after 59 s. Until then the replicas read the same values in both, so any rule is wrong in one of them. Waiting
costs 60 s of wrong timestamps in the first run. Following costs at least a day in the second.

**Backward.** Timestamps never decrease, so a log that is ahead by *L* stays ahead for at least *L*. At the rate *r* it takes
*L* / (1 - *r*), and every time in force lasts 1 / *r* times as long. A lower *r* only trades one wrong answer for another.
