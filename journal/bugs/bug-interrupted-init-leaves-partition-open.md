# An interrupted `init --from-cluster` left a late partition open

**Found by.** An independent test of markets, by a model (reproduction `interrupted_init_leaves_late_partition_open`).

**Symptom.** The directory started as a market, with the staging configuration and an open partition that had missed a move.

**Cause.** The halt was logged by temporary nodes, after every `cluster.toml` had been written.

**Fix.** All copies are compared before the first `cluster.toml` is written, and that file states the halt. No node runs. See [the
decision](../routing-enforcement.md).

**Tests.** `test_killed_init_leaves_no_market_with_an_open_late_partition` in `tests/cluster/test_routing_checks.py`.
