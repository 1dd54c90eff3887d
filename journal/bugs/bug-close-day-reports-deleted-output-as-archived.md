# `close-day` reported deleted output as archived

**Found by.** An independent test of the connectors, by a model (reproduction `close_day_reports_deleted_output_as_archived`).

**Symptom.** With an `--output-retention` below one day of output, the archives had the answers to 0 of 80 sampled orders.
`close-day` and `verify` passed.

**Cause.** Output was archived only after a close, retention did not wait for that, and the replica excused whatever was trimmed.

**Fix.** The engine deletes only archived output, and the replica archives output as it expires. A gap raises
`archived_engine_first_index`, and fails `verify`. See [the decision](../archive-coverage.md).

**Tests.** `test_output_is_archived_before_it_is_deleted_and_can_be_read` and
`test_output_that_was_deleted_before_the_archive_existed_is_reported`.
