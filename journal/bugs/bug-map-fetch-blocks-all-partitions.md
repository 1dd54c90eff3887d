# One partition blocked a market client's map

**Found by.** An independent test of connectors, by a model (reproduction `connectors_route_fetch_blocks_all_partitions`).

**Symptom.** After a close, a partition that accepted no new connection caused back pressure for every key.

**Cause.** The client asked one partition, with no timeout.

**Fix.** It asks one more partition every 100 ms, and takes the first result.

**Tests.** `test_map_comes_from_another_partition` in `tests/cluster/test_market_client.py`.
