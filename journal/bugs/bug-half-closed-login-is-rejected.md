# A half-closed login was rejected

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A client sent a login and orders and called `shutdown(SHUT_WR)`, as `nc -N` does. It got reject code `S`.
Release 0.3.0 submitted the orders.

**Cause.** The fix for abandoned logins rejected every login whose FIN had arrived. TCP does not distinguish the two.

**Fix.** Such a login opens its session with `may_supersede = false`. The session attaches and opens only after two
replicas report that the slot is free.

A dead gateway's session stays open in the log, and at first blocked such a login. The query is now a probe: it is no
heartbeat, and a replica answers whether the session has lost its link or is silent. That slot counts as free.

**Tests.** `test_half_closed_login_submits_its_orders`, `test_half_closed_login_replaces_the_session_of_a_dead_gateway`
and `test_half_closed_login_replaces_the_session_of_a_silent_gateway`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
