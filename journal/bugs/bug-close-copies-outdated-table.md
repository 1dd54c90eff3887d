# A late partition took the table of another late one

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction
`market_close_copies_table_of_late_partition`).

**Symptom.** After a promotion from copies of three days, with the latest partition unreachable, `close-day` gave an open partition an
outdated table. Two partitions accepted one key.

**Cause.** The reference was the latest partition that answered, even if it awaited its own check. The model had three partitions only
without a promotion.

**Fix.** The reference must be able to trade without a check, or else every partition must answer. The model has that start, and fails
without the rule.

**Tests.** `test_copies_of_three_days_get_the_latest_table` in `tests/cluster/test_routing_checks.py`.
