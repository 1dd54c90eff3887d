# A closed login's orders committed after the user's next session

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A client sent a login, orders and a Logout Request to a paused gateway, closed the socket, and then had a session at another
gateway. The orders committed when the first gateway resumed.

**Cause.** The gateway could not date the other session, and a FIN is also the ordinary end of a batch.

**Left open in 0.3.** One fix was tried and removed. The replicas reported the age of the slot's previous open, and the gateway rejected a login whose FIN had
arrived if another process had opened the slot after the request's arrival. An independent test of that fix, by a model, found two faults:

- It dropped ordinary batches, which is worse than the bug. It compared this login's arrival with the other session's open, which is late if that login
  waited too. A rejected login also logs an open, so two gateways rejected each other's queues: 1 of 60 alternating batches committed, against 33 to 42 without it.
- It was incomplete. A login that was replaced before the replicas answered consumed the skipped generation, and hid the other session from the next login.

A correct rule must compare the arrivals of both requests, at different gateways. The log records neither.

**Tests.** The case with a FIN of `test_ended_login_submits_no_order_after_a_later_session` was expected to fail.
`test_closed_batches_at_two_paused_gateways_both_commit` fails with the removed rule.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.

`test_ended_login_submits_no_order_after_a_later_session` shows that the case is gone.
