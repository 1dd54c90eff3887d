# A market ran an engine that checked no keys

**Found by.** An independent test of markets, by a model (reproduction `engine_without_owns_key_accepts_misrouted_order`).

**Symptom.** An engine that never called `owns_key()` accepted one key in two partitions.

**Cause.** Nothing required the call.

**Fix.** A program declares `checks_routing_keys()`. Without it, an engine stops in a market, and `add-partition` refuses. Detecting the
call at run time was rejected: a cancel or a malformed order needs no call, so a firm could stop the engines. Cost: an engine of a market
must add the override. The library cannot tell whether the declaration is true.

**Tests.** `test_market_refuses_an_engine_that_checks_no_keys` and `test_cluster_whose_engines_check_no_keys_gets_no_partition` in
`tests/cluster/test_routing_checks.py`.
