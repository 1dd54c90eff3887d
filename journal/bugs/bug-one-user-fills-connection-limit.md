# One user's queued logins filled a gateway's connection limit

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A user sent 300 logins per second, each with a Logout Request. The gateway closed a third of another firm's
connections.

**Cause.** Queued logins had authenticated, so the connection limit evicted none of them.

**Fix.** At the limit, a user's queued logins are a group for eviction, like an address's unauthenticated connections. Logins
without orders replace each other.

**Cost.** An evicted login's orders are dropped.

**Test.** `test_queued_logins_do_not_exclude_another_user`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
