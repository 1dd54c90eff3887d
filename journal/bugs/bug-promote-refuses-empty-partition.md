# `promote` refused a market with an empty log

- **Found by:** An independent test of markets, by a model (reproduction `promote_refuses_market_with_an_empty_partition`).
- **Symptom:** It exited with 2, "is not a standby's copy with entries".
- **Cause:** A standby creates its first segment with the first entry.
- **Fix:** The standby writes an empty segment once two current replicas report an empty log, and `promote` accepts that if another partition's copy has entries.
- **Tests:** `test_a_market_with_an_empty_log_is_promoted` in `tests/cluster/test_promotion_checks.py`.
