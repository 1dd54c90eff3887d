# A recovery from an excerpt started partition 0 open

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction
`market_recovery_from_excerpt_starts_partition_0_open`).

**Symptom.** A cluster had become a market by `add-partition`. Its partition 0 lost a close with a move, and traded after `recover
--import`.

**Cause.** Only the directory `partition-1` showed that it was a market, and an excerpt has none.

**Fix.** The export records it in the excerpt's `cluster.toml`, and the kept log counts too. If neither the directory nor the log has the
addition, nothing can show it.

**Tests.** `test_first_partition_of_a_former_cluster_is_recovered_halted` in `tests/cluster/test_routing_checks.py`.
