# An outdated engine caused rejected logins after `accept-build`

- **Found by:** an independent test of the connectors, by a model (reproduction
  `login_rejected_for_stale_output_generation`).
- **Symptom:** 44 of 160 logins with the new session name were rejected, and told the void name.
- **Cause:** The output generation was the second highest of three, and an engine that had not answered counted as 0.
- **Fix:** A stream beyond the end of the output opens only once `decide_value()` knows the last sequence and the output
  generation ([decision](../three-answers.md)).
- **Test:** `OutputEndTest.TwoDifferentOutputGenerationsWaitForTheThirdEngine`.
