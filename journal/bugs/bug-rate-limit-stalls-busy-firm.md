# `set-rate-limit` stopped a busy firm for 25 s

**Found by.** An independent test of the clients, by a model.

**Symptom.** With a new limit of 10 per second, `slotlog submit` committed nothing for 25 s, and then refused lines.

**Cause.** The replicas charged the window that the session had accepted before the command. A session whose links
had all reconnected also forgot its limit until the second report, and could accept another window.

**Fix.** The command exempts that window once, by sequence number. The firm could have sent it just before the command, so it
gains nothing. A cap on the debt would have let every signed resend evade the limit. A session keeps its interval until two reports
move it. The burst is at least 24 entries, because eight correct sessions send that many together at any limit.

**Tests.** `BusyFirmContinuesAtItsNewLimit`, `NewLimitExemptsOnlyOneWindow` and `ClientKeepsItsLimitWhileItReconnects` in
`tests/simulation/scenarios/rate_limit_test.cpp`. `ReplicasEnforceTheRateLimitWithoutAViewChange` now uses up the exempt
window first, and keeps its bounds; its strict form [cannot hold](../inherent-limits.md#a-new-rate-limit-does-not-bind-accepted-orders).
`ReopenedSessionsGetNoExemptWindow` tries to get more than one window.
