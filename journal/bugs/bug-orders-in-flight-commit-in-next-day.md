# A gateway's orders in flight at `close-day` committed in the next day

**Found by.** An independent test of the fixes, by a model.

**Symptom.** Without a halt, orders of a connection committed after the close that ended its SoupBinTCP session.
A later test showed the same with a halt, when a lagging replica forwarded a resend.

**Cause.** The ingress checked the day when an order arrived. Pending orders and forwarded resends were not checked.

**Fix.** The lane checks the day, and drops the session's pending orders when it applies the close, as at a halt. The
client signs its last day into each resend, so every replica ignores that resend after the close, and a liar cannot
extend it. Refusing a forwarded resend by the unsigned `SessionDay` would be wrong: a firm that tells only one replica
could make it a censor. A first version reported the halt to every query of the slot, so the next day's session
discarded its first orders; now only a query with `has_last_day` gets it.

**Cost.** Three messages have an optional last field, which a replica of 0.3.0 refuses. After the first close, a lane
with gateway sessions does one more table lookup per order.

**Tests.** `test_orders_in_flight_at_a_close_do_not_commit_in_the_next_day`, and in `Administration`:
`CloseDropsPendingOrdersOnlyOfSessionsThatEndWithTheDay` and `SignedResendExpiresWithItsLastDay`.
