# `accept-build` voided output that two engines were serving

- **Found by:** an independent review of the code, by a model (reproduction `accept_build_voids_served_output`).
- **Symptom:** While one of two serving engines fetched stored output, the command exited with 0, voided 20 delivered
  messages and stopped both.
- **Cause:** Its guard counted the state `running`, but such an engine reports `lagging`.
- **Fix:** The guard and the health check share `is_engine_serving()`. The printed `first_void_index` now also needs
  `decide_value()`, because a liar could lower it.
- **Test:** `test_accept_build_refuses_while_a_serving_engine_fetches_stored_output`.
