# A reset login's orders committed after the user's next session

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A client sent a login, five orders and a Logout Request to a paused gateway, reset the connection, and resent
the orders through another gateway. They committed again when the first one resumed.

**Cause.** A Logout Request protected a connection from a reset in every state.

**Fix.** A gateway records when a skipped generation shows that another process has used a slot. It rejects a reset login
that it accepted before that time.

**Cost.** The gateway cannot date the other session. So after a restart or a change of gateways, a user's first connections
lose their orders if they are reset before their sessions open, as all such connections did in 0.3.0. Each logs an empty
session.

**Left open in 0.3.** With a FIN in place of the reset, the same rule would drop the first batch after each restart. That case
[remains](bug-closed-login-commits-after-next-login.md).

**Test.** `test_ended_login_submits_no_order_after_a_later_session`.

**Fixed in 0.4,** with a FIN too: [the log decides](../gateway-sessions.md).
