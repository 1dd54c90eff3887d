# A close after a promotion applied an outdated move

**Found by.** An independent test of markets, by a model (reproduction `close_day_after_promotion_gives_key_two_partitions`).

**Symptom.** A key moved and moved back, and the three copies ended on three days. After `close-day` and `resume`, two partitions accepted
it.

**Cause.** The alignment of late partitions gave up silently if the later ones differed, and `resume` compared no tables.

**Fix.** A late partition takes the table of the latest day, and `resume` refuses while two tables differ. See [the
decision](../routing-enforcement.md).

**Tests.** `test_copies_of_three_days_get_the_latest_table` in `tests/cluster/test_routing_checks.py`.
