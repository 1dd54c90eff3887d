# A starting publisher sent old messages again

- **Found by:** an independent test of the connectors, by a model (reproduction `publisher_repeats_old_messages`).
- **Symptom:** With one replica paused, it sent everything since the pause, without pacing.
- **Cause:** It took a stale engine's last sequence for the stream's end.
- **Fix:** A stream beyond the end of the output opens only once `decide_value()` knows the last sequence and the output
  generation ([decision](../three-answers.md)).
- **Test:** `OutputEndTest.TwoDifferentEndsWaitForTheThirdEngine`.
