# `promote --planned` failed after its terminal halt

- **Found by:** An independent test of reported problems, by a model (reproduction `planned_promotion_on_volume_stops_both_sites`).
- **Symptom:** With a volume at `replica-0`, the rename failed after the halt and after `cluster.toml` had moved. Neither site could trade.
- **Cause:** Only the options and the standby's lock were checked before the halt.
- **Fix:** It creates and checks the whole successor once before the halt.
- **Tests:** `test_a_volume_that_would_move_halts_nothing` in `tests/cluster/test_promotion_checks.py`.
