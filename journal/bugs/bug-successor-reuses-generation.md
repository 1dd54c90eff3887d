# A successor cluster reused a generation

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After `recover` at the first site, a failover with the older `cluster.toml` created generation 2 again,
  and a reader kept void orders.
- **Cause:** Both commands added 1. The resumption points that programs store have only that number.
- **Fix:** A successor takes a [unique number](bug-two-successors-share-generation.md). Nothing of a skipped generation counts
  as kept: its first void index is 1, and is not exact.
- **Test:** `test_a_successor_does_not_reuse_the_generation_of_a_recovery` in `tests/cluster/test_standby_state.py`.
