# Orders before a Logout Request were dropped

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A client sent 1,000 orders and a Logout Request, and closed its socket. Up to 744 of them never
committed.

**Cause.** The first answer caused a reset, on which the gateway [dropped the unread
input](bug-dead-connection-keeps-trading.md).

**Fix.** After a hang-up the gateway looks for a Logout Request in its buffer and the socket, and submits the
orders before it. Without one, it logs how much it drops.

**Tests.** `test_reset_behind_a_logout_drops_no_order`.
