# A closed day's connection traded in the next day

**Found by.** An independent test of connectors, by a model.

**Symptom.** A user with unread output resent an order after `close-day`. It was accepted a second time.

**Cause.** The gateway discarded orders only from End of Session on, and an engine reported no new day to a
stream without credit.

**Fix.** Engines report the day without credit, and the gateway discards orders as soon as two have reported
it.

**Tests.** `test_closed_day_discards_orders_of_a_lagging_reader`.
