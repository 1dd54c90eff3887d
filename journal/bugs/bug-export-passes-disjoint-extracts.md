# A market's `export` passed extracts that `verify-export` rejects

- **Found by:** An independent test of the operator's tools, by a model (reproduction `idle_partition_fails_verify_export`).
- **Symptom:** With one idle partition, `export --since` printed `verified` and an `until` before its `since`. The recipient's check failed, as for altered files.
- **Cause:** Only `verify-export` required a common range. An extract proves nothing beyond its log's last entry.
- **Fix:** With `--since`, `export` applies the same rule and names the remedy. Without it, it warns, because the operator has asked for whatever each log retains, and each file verifies with `--partition`.
- **Test:** `test_export_fails_while_a_partition_has_no_entry_in_the_range` in `tests/cluster/test_market_completeness.py`.
