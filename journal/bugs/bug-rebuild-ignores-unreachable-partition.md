# A rebuild only warned if it could not compare

**Found by.** An independent test of markets, by a model (reproduction `rebuilt_partition_keeps_moved_key_when_others_are_unreachable`).

**Symptom.** `init --from-cluster --partition` exited with 0 while the other partition was down, and both then accepted one key.

**Cause.** A failed query left the copy's own day as the latest.

**Fix.** The partition starts halted unless every other one has answered. See [the decision](../routing-enforcement.md).

**Tests.** `test_rebuilt_partition_trades_only_after_a_comparison` in `tests/cluster/test_routing_checks.py`.
