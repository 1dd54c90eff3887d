# An abandoned login without orders blocked the next one

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A login waited for a sequence beyond the end, and its client sent a Logout Request and closed. The next login
took 10 s or was rejected.

**Cause.** A Logout Request protected a connection even if no order preceded it.

**Fix.** A login replaces an earlier login that has no order before its final packet.

**Left open in 0.3.** With orders, such a login still delays the next one until its own timeout. The engines do not report how much of the log they have applied,
so a wrong sequence looks like one that replaying engines will reach. Replacing the login, at once or after a shorter timeout, would
silently drop a valid batch in the second case.

**Tests.** `test_login_replaces_a_waiting_login_without_orders` and, expected to fail, `test_login_beyond_the_end_with_orders_does_not_delay_the_next`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.

`test_login_beyond_the_end_does_not_delay_the_next` shows that the case is gone.
