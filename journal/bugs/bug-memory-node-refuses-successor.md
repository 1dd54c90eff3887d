# A memory node refused a running replica until it restarted

- **Found by:** an independent test of the core, by a model.
- **Symptom:** A liar raised its epoch on one memory node, which then missed the successor's start. `wait-healthy`
  reports that the replica has no current answer from it. With another node and another replica down, orders are
  refused. The loser of two simultaneous starts has the same effect.
- **Cause:** A start chooses its epoch from two answers, and a running replica never raises it.
- **Fix:** The running replica [claims](../start-claims.md) a higher epoch. We had thought that it must then recover, but the two
  other nodes' grants show that the unknown epoch was never complete.
- **Test:** `OverlappingStarts.NodeThat*` and `test_memory_node_that_a_liar_raised_answers_its_successor`.
