# A queued gateway connection traded in the next day

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A connection sent a login, 20 orders and a Logout Request 1 s before `close-day`, while the user's previous
connection drained. The orders committed in day 2.

**Cause.** A blank session got its day after the wait for the previous connection.

**Fix.** A login that waits with input behind it asks the engines for the day at once. Its blank session means that day.

**Cost.** One short-lived output stream per firm with such a login. A login that waits through two closes is rejected.

**Test.** `test_queued_orders_do_not_commit_in_the_next_day`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
