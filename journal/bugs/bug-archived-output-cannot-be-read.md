# Archived output could not be read

**Found by.** An independent test of the connectors, by a model (reproduction `archived_output_cannot_be_read`).

**Symptom.** `tail --archive --output`, `--stream` and `--replay` exited with 2 on an archive of `archive_command`.

**Cause.** They needed the manifest of an engine directory.

**Fix.** They take the files that the log of the archive certifies, from the function that `verify` uses. A partition also
archives its number, which a replay needs.

**Tests.** `test_output_is_archived_before_it_is_deleted_and_can_be_read`.
