# `verify-export` ignored the file of an added partition

- **Found by:** An independent test of markets, by a model (reproduction `verify_export_ignores_added_partition`).
- **Symptom:** With an older directory it printed `"complete":true` without the firm's orders in that partition.
- **Cause:** It took the partition count from the directory.
- **Fix:** A further `FILE.partition-K` makes the result incomplete. The signed claim has no partition count, so an older directory still cannot notice a file that is withheld.
- **Tests:** `test_an_extract_of_a_partition_that_the_directory_lacks_is_reported` in `tests/cluster/test_market_completeness.py`.
