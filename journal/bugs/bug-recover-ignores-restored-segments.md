# `recover` ignored restored segments with archive names

- **Found by:** an independent test of operations, by a model.
- **Symptom:** It voided 1,000 orders that were in the directory, and the replica then adopted them.
- **Cause:** Only a start read those names.
- **Fix:** `recover`, `--export` and `--import` refuse until a start has adopted them.
- **Tests:** `test_recover_does_not_ignore_segments_with_archive_names`.
