# A replaced partition copied an unchecked table

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction
`market_replaced_partition_copies_unchecked_table`).

**Symptom.** With a higher partition moved out of the directory, the new one took an outdated table, and resumed without a check.

**Cause.** The copy turned a halted generation into a plain halt.

**Fix.** The new partition starts a halted generation unless every logged partition has agreed with it.

**Tests.** `test_lost_partition_is_replaced_beside_a_late_one` in `tests/cluster/test_routing_checks.py`. It has the differing partition,
not the one that is moved out.
