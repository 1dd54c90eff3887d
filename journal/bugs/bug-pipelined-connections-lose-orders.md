# Back-to-back gateway connections committed only some of their orders

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** A user opened 20 connections in turn. Each sent a login, five orders and a Logout Request without waiting for
Login Accepted. 5 to 30 of the 100 orders committed. A client that had closed its socket saw no rejection.

**Cause.** A Logout Request protected a connection only once it was active. Before that, the next login replaced it, and a
reset ended it. A half-closed login was rejected because of a session that was about to log out.

**Fix.** A connection whose final packet has arrived continues in every state. Each login waits for the user's latest such
connection, so sessions open in the order of their password checks. An unknown type or an invalid length is also a final packet,
because the orders before it must be submitted.

**Cost.** A login is rejected if its predecessors take longer than its login timeout. A Logout Request that is still in the
client's kernel protects nothing.

**Tests.** `test_pipelined_connections_drop_no_order`. `test_rejected_login_with_a_logout_releases_its_session` guards the fix.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
