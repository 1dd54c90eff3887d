# A standby omitted the log on the word of one replica

- **Found by:** An independent review, by a model (reproduction `standby_omits_log_during_backfill`).
- **Symptom:** With one replica down and one backfilling, a new copy started near the end of an untrimmed log, and was `restorable`.
- **Cause:** One report of a trim sufficed while another replica was unreachable.
- **Fix:** That holds only if the cluster has retention. Otherwise the standby waits for a second replica.
- **Tests:** `test_one_replica_does_not_make_a_standby_omit_the_start_of_the_log` in `tests/cluster/test_promotion_checks.py`.
