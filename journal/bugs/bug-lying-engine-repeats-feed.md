# One lying engine made a publisher repeat the day

- **Found by:** an independent test with lying nodes, by a model (reproduction
  `lying_engine_repeats_feed_and_empties_tail`).
- **Symptom:** Beside an engine that reported a last sequence of 0, half of the publishers sent all old messages again,
  `tail --output` ended early, and a login at 0 started at 1.
- **Cause:** The second highest of two answers is the liar's.
- **Fix:** A stream beyond the end of the output opens only once `decide_value()` knows the last sequence and the output
  generation ([decision](../three-answers.md)).
- **Test:** `OutputEndTest.TwoDifferentEndsWaitForTheThirdEngine`.
