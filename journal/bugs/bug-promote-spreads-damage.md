# `promote` gave a damaged segment to all three replicas

- **Found by:** An independent review, by a model (reproduction `promote_spreads_damaged_segment`).
- **Symptom:** After one flipped bit in the copy, `promote --planned` halted the intact site and printed "No order is lost". The new replicas could not read 2,700 of 3,000 orders.
- **Cause:** It linked the older files without reading them.
- **Fix:** It verifies the segments and the engines' files, with `--planned` before the halt. See [the checks of a failover](../failover-checks.md).
- **Tests:** `test_a_damaged_older_segment_halts_nothing` in `tests/cluster/test_promotion_checks.py`.
