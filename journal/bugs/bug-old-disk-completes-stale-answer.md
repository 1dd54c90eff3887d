# A starting replica with an old disk supplied the third outdated answer

- **Found by:** An independent test of [that rule](bug-three-equal-replicas-do-not-answer.md), by a model.
- **Symptom:** With a liar, a lagging replica, one restored from a backup and no memory node, `show-firm` showed a revoked firm as active.
- **Cause:** The files counted as intact before the start had compared them with the registers.
- **Fix:** An unconfirmed answer counts only once its replica has completed its start or knows that it is recovering.
- **Cost:** After a clean restart without two memory nodes, queries and quorum readers time out unless two other replicas are current. `tail --replica` works.
- **Test:** `test_starting_replicas_give_no_unconfirmed_answers`. `test_three_equal_answers_need_no_view` now uses a view change that cannot end,
  instead of such a restart.
