# `promote` refused a copy that had missed a move and a key rotation

**Found by.** An independent test of markets, by a model (reproduction `promote_refuses_copy_that_missed_move_and_operator_rotation`).

**Symptom.** It failed with "wrong key", and promoted no partition.

**Cause.** It signed the late partition's halt with a key that this log did not have yet.

**Fix.** The halt is a line of `cluster.toml`, and needs no key. See [the decision](../routing-enforcement.md).

**Tests.** `test_copies_of_three_days_get_the_latest_table` in `tests/cluster/test_routing_checks.py`. It promotes without an operator's
key.
