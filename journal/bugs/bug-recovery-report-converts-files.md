# The report of `recover` converted an earlier release's files

- **Found by:** the migration's author, and confirmed by an independent test.
- **Symptom:** `recover` without `--confirm` printed "nothing was changed", and the earlier release then refused all six directories.
- **Cause:** Only the migration reads old buffers and memory node records, so it ran before the report.
- **Fix:** Without `--confirm`, `recover` refuses such a directory and names the two ways to get a report. A report from converted copies
  would have needed a second buffer in shared memory for each replica.
- **Test:** `test_recover_converts_no_file_without_confirm` in `tests/cluster/test_migration.py`.
