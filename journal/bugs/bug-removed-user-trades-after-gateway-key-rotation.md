# A removed user traded on at a gateway without the rotated key

- **Found by:** an independent test of the readers' fixes, by a model (reproduction
  `removed_user_trades_after_gateway_key_rotation`).
- **Symptom:** `gateway-user --remove` exited with 0, and an order 15 s later was accepted.
- **Cause:** That gateway cannot ask for disconnections, and the command skipped it as unreachable.
- **Fix:** The command exits with 1 and names an unreachable gateway. The connection itself lasts
  until the gateway has the key: ending all connections at a rotation would cancel every firm's resting orders.
- **Test:** `test_paused_gateway_submits_no_order_of_a_user_that_was_removed_meanwhile`.
