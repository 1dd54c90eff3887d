# Concurrent `gateway-user` commands never completed

**Found by.** An independent test of markets, by a model (reproduction `concurrent_gateway_users_never_complete`).

**Symptom.** Two users got one session number in different partitions, and every repeat was incomplete.

**Cause.** A number from a query was logged in all partitions at once, in any order.

**Fix.** The log of partition 0 assigns it, and the others copy it.

**Tests.** `test_concurrent_users_get_one_number_each` in `test_market_users.py`.
