# `export` without `--since` failed while the log was trimmed

- **Found by:** A review of the code, by a model; then reproduced under load.
- **Symptom:** 8 of 8 runs failed with "has trimmed index".
- **Cause:** The range started at the oldest entry, which had to outlast the search, the signing and the start of the
  transfer.
- **Fix:** `export` connects to the signers and finds the end of the range first. The subscription that finds the start
  continues as the transfer, while the signers scan. So the oldest entry has to outlast one round trip. If it does not,
  `export` starts again, [without skipping](bug-export-skips-retained-entries.md). A reader that is slower than the
  trimming still fails, because no subscriber may delay retention. An `--until` before the retained log is an error.
- **Cost:** A repetition waits 3 s, until the signers have abandoned the first scan.
- **Test:** `test_export_does_not_skip_ahead_while_the_log_is_trimmed` in `tests/cluster/test_slow_subscribers.py`, and
  `ExportTest.TrimBeforeTheSignersScanMovesTheStart`.
