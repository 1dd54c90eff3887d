# A successor cluster can reuse a generation

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After `recover` at the first site, a failover with the older `cluster.toml` created generation 2 again,
  and a reader kept void orders.
- **Cause:** A generation has no identity other than its number.
- **Fix:** None yet. It needs an identity in links, files and resumption points.
- **Test:** `test_a_successor_does_not_reuse_the_generation_of_a_recovery` in `tests/cluster/test_standby_state.py`. It
  is expected to fail.
