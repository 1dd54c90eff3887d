# A successor cluster reused a generation

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After `recover` at the first site, a failover with the older `cluster.toml` created generation 2 again,
  and a reader kept void orders.
- **Cause:** Both commands added 1. The resumption points that programs store have only that number.
- **Fix:** A successor skips nine numbers, and marks them in `generation_first_indexes` with a value that 0.3.0 accepts.
  Nothing of a skipped generation counts as kept: its first void index is 1, and is not exact. Ten unknown recoveries,
  or two failovers from one file, still give equal numbers. A random number would not, but no released client could read
  that `cluster.toml`.
- **Test:** `test_a_successor_does_not_reuse_the_generation_of_a_recovery` in `tests/cluster/test_standby_state.py`.
