# A publisher exited beside an outdated engine

- **Found by:** an independent test of the connectors, by a model (reproduction
  `publisher_exits_beside_outdated_engine`).
- **Symptom:** With one replica paused and short output retention, 18 of 24 publishers exited at their start, and 11 of
  24 logins at sequence 0 were rejected.
- **Cause:** Both started at a stale engine's last sequence, which the other two had deleted.
- **Fix:** A stream beyond the end of the output opens only once `decide_value()` knows the last sequence and the output
  generation ([decision](../three-answers.md)).
- **Test:** `OutputEndTest.TwoDifferentEndsWaitForTheThirdEngine`.
