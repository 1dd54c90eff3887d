# An order that a halt blocked kept its session open

**Found by.** An independent test of connectors, by a model.

**Symptom.** A user sent an order before its gateway knew of a halt. Its logout logged no close, its logins
were rejected until `resume`, and the order then committed in the next day.

**Cause.** A close follows the session's outstanding orders, and the gateway waits for it before the next
login.

**Fix.** The gateway closes sessions with the new `Client::abort_session()`. At a resend timeout during a
halt, the session opens exactly its next generation and closes that. If another open wins that generation, it
just ends. The gateway does the same for a connected user whose day closes. `close_session()` is unchanged,
because it promises to resend the orders.

**Tests.** `test_order_that_a_halt_blocks_in_flight_ends_the_connection` and
`test_halted_order_ends_the_connection_unless_engines_answer_it`.
