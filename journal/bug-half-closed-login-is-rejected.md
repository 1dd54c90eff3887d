# A half-closed login was rejected

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A client sent a login and orders and called `shutdown(SHUT_WR)`, as `nc -N` does. It got reject code `S`.
Release 0.3.0 submitted the orders.

**Cause.** The fix for abandoned logins rejected every login whose FIN had arrived. TCP does not distinguish the two.

**Fix.** Such a login opens its session with `may_supersede = false`. The session attaches and opens only after two
replicas report that the slot is free.

**Open.** The login is still rejected while a dead gateway's session is open in the log. An abandoned login is accepted,
with its orders, if the user's later session has already closed.

**Tests.** `test_half_closed_login_submits_its_orders`, and `test_half_closed_login_replaces_the_session_of_a_dead_gateway`,
which is expected to fail.
