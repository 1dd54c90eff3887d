# A market client kept the map of a void day

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction `market_client_keeps_map_of_void_day`).

**Symptom.** One partition closed a day alone, and a recovery made that close void. When the market then closed that day with a move, a running client did not fetch the map.

**Cause.** It compared only day numbers, which a recovery reuses.

**First fix.** While the map's partition was unavailable, the map counted only for the latest day of the others. An independent test of the client, by a model, broke that twice.
A client that was not polled until after the second close kept the void map (`idle_market_client_keeps_void_map`). And one ended session counted as an outage, so a valid map was
fetched again and again, with back pressure for 60 to 89% of another firm's orders (`market_client_refetches_map`).

**Fix.** For each partition, the map counts only for the day that this partition had begun when it arrived. No rule depends on an outage. A close costs up to one fetch per partition instead of one.

**Tests.** `test_map_of_a_void_day_is_fetched_again` and `test_ended_session_keeps_the_map_while_the_days_differ` in `tests/cluster/test_market_client.py`.
