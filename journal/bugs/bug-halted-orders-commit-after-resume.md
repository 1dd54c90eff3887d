# Orders that a gateway's user sent during a halt committed after the resume

**Found by.** An independent test of the fixes, by a model.

**Symptom.** At 500 orders per second, 574 of 1,200 committed, although the user stopped 0.2 s before each resume. No release
has this bug.

**Cause.** The gateway asked the replicas about the halt for each order, with two requests. They drop a slot's requests beyond
200 per second. The orders waited for the next heartbeat, up to 1 s later, and a resume submitted them.

**Fix.** `query_halt()` sends one request, at most 1,000 times per second, and counts as a heartbeat. The replicas have a separate limit
for it. One query covers all orders
that have arrived. An unanswered one is repeated after 50 ms, with exponential backoff.

**Cost.** An order that arrives up to 1 ms and two round trips before a resume can commit after it. The gateway cannot
distinguish it from one that followed the resume ([why](../inherent-limits.md#an-order-just-before-a-resume-can-trade)).

**Tests.** `HaltQueriesStayWithinTheRequestRate` and `LostHaltQueryIsRepeatedBeforeTheHeartbeatInterval` in `HaltedSessionTest`,
and `LaneStageTest.AdmitsOneHaltQueryPerMillisecond`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
