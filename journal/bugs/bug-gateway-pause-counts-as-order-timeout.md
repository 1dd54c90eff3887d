# A gateway's own pause counted towards the order timeout

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After a pause, users under momentary back pressure were disconnected, which cancels their orders.

**Cause.** The timeout compared two times.

**Fix.** It counts the timer intervals in which the gateway ran.

**Tests.** `test_pause_does_not_count_towards_the_order_timeout`.
