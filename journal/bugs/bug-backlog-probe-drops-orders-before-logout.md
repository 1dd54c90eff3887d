# The probe of a login's backlog dropped the orders before a logout

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A client sent a login, 52 KB of orders and a Logout Request, and closed its socket 4 to 10 ms later. No order committed.

**Cause.** The unread Debug packet turned the close into a reset, which ended a connection that was not yet active.

**Fix.** That of [back-to-back connections](bug-pipelined-connections-lose-orders.md). Such a login is not probed either.

**Test.** The `reset` case of `test_pipelined_connections_drop_no_order`.
