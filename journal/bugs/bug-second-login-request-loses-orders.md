# Orders before a second Login Request were lost

**Found by.** A lead from an independent test of the gateway, by a model. The test below reproduced it.

**Symptom.** A connection sent a login, orders and then another Login Request or an empty order. Either ends the connection after those orders,
but a reset or the user's next login dropped them.

**Cause.** The search for a connection's final packet took both for packets after which it continues.

**Fix.** Both count as final. An empty order therefore ends the connection on a closed day too.

**Test.** `test_pipelined_connections_drop_no_order`.
