# `verify-export` accepted extracts of different firms

- **Found by:** An independent test of markets, by a model (reproduction `verify_export_accepts_extracts_of_different_firms`).
- **Symptom:** A file from an earlier export, of another firm, completed the set.
- **Cause:** Each file was checked by itself.
- **Fix:** All must be of one firm and share a range. The result has that range, and sums the counts, of which it used to print one if all were equal.
- **Tests:** `test_the_extracts_of_a_market_are_of_one_firm_and_range` in `tests/cluster/test_market_completeness.py`.
