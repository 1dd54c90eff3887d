# The order timeout missed an order in flight

- **Found by:** an independent test of the connectors, by a model (reproduction
  `connectors_accepted_order_has_no_timeout`).
- **Symptom:** An order that arrived just as two replicas failed left its connection open for the whole outage of 30 s,
  and then rested in the book.
- **Cause:** The gateway counted only the time in which the `Client` refused an order.
- **Fix:** It also counts the time in which the session has outstanding orders and the cluster is unavailable.
- **Test:** `test_orders_are_not_held_beyond_the_order_timeout` with one order.
