# `recover` gave a moved key two partitions

**Found by.** An independent test of markets, by a model (reproduction `recover_gives_moved_key_two_partitions`).

**Symptom.** A partition recovered from a log that ended before a move. It started open, and accepted a key that another partition had
taken.

**Cause.** Only successors were compared with the other partitions, and only by the command line.

**Fix.** Every new generation of a market's partition gets `halted_generation`, unless its creator has compared it with all others. The
replicas then refuse orders until a checked resume. Cost: after `recover`, the operator runs `resume`, which needs every partition. See
[the decision](../routing-enforcement.md).

**Tests.** `test_recovered_partition_trades_only_after_a_comparison` in `tests/cluster/test_routing_checks.py`.
`MarketCheck.HaltedGenerationAdmitsOnlyACheckedCloseOrResume`.
