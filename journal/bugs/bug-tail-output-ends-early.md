# `tail --output` ended after a part of the output

- **Found by:** an independent test of the connectors, by a model (reproduction `tail_output_ends_early`).
- **Symptom:** With one replica paused, it printed nothing and exited with 0 in 104 of 180 runs.
- **Cause:** It took the lower of the first two engines' last sequences as the end, and one of them could be stale.
- **Fix:** A stream beyond the end of the output opens only once `decide_value()` knows the last sequence and the output
  generation ([decision](../three-answers.md)). `tail` and the example `read_output` take the end from such a stream.
- **Test:** `test_tail_does_not_end_at_the_last_message_of_an_outdated_engine`, `OutputEndTest`.
