# A market client kept the map of a void day

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction `market_client_keeps_map_of_void_day`).

**Symptom.** One partition closed a day alone, and a recovery made that close void. When the market then closed that day with a move, a running client did not fetch the map.

**Cause.** It compared only day numbers, which a recovery reuses.

**Fix.** While the map's partition is unavailable, the map counts only for the latest day of the others.

**Tests.** `test_map_of_a_void_day_is_fetched_again` in `tests/cluster/test_market_client.py`.
