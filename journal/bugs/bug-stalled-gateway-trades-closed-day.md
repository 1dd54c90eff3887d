# A closed day's connection traded while the output was stalled

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** With the gateway or two engines paused across `close-day` and `resume`, a resent order was
accepted again in the next day.

**Cause.** Only the gateway enforced the day, which it learns from the engines.

**Fix.** The gateway calls the new `Client::set_last_day()`. The session sends that day on each link, and a
replica drops its later orders and reports a halt to it. Nothing is stored. An order that is in flight at a
close without a halt, or that a liar forwards, can still commit in the next day. Cost: a new request, which a
replica of 0.3.0 counts as malformed, and one comparison per order.

**Tests.** `test_closed_day_discards_orders_while_the_output_is_stalled`.
