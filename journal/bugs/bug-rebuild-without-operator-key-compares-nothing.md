# A rebuild without an operator's key compared nothing

**Found by.** An independent test of markets, by a model (reproduction `rebuilt_partition_keeps_moved_key_without_operator_key`).

**Symptom.** In a standby's directory, the rebuilt partition started open with a key that had moved.

**Cause.** The missing key was handled like an unreachable partition, with a warning.

**Fix.** A subscriber's key suffices for the query, and without an answer the partition starts halted. See [the
decision](../routing-enforcement.md).

**Tests.** `test_rebuilt_partition_trades_only_after_a_comparison` in `tests/cluster/test_routing_checks.py`.
