# A recovering replica supplied the third of three outdated answers

- **Found by:** An independent test of [that rule](bug-three-equal-replicas-do-not-answer.md), by a model.
- **Symptom:** With a liar, a lagging replica and a wiped one, `show-firm` showed a revoked firm as active.
- **Cause:** The rule assumed that the correct replica which committed the command still had it.
- **Fix:** An unconfirmed answer says whether its replica is recovering, and the three must agree on that.
- **Cost:** After a power loss on exactly two replicas, queries time out until `recover`.
- **Test:** `test_recovering_replica_does_not_complete_two_unconfirmed_answers`.
