# A gateway's orders in flight at `close-day` can commit in the next day

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Without a halt, orders of a connection committed after the close that ended its SoupBinTCP session.
- **Cause:** `RequestHandler::check_day` checks the day when an order arrives. An order that is already pending or
  proposed is not checked again.
- **Fix:** None yet. The session's last day is not in the log, so replicas and engines cannot agree to void such an order.
- **Test:** `test_orders_in_flight_at_a_close_do_not_commit_in_the_next_day` in `tests/cluster/test_gateway_halt.py`,
  which is expected to fail. It depends on a race, so it may pass.
