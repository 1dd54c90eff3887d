# `verify --archive` passed a copy that could not be promoted

- **Found by:** An independent test of the operator's tools, by a model (reproduction `verify_passes_unrestorable_copy`).
- **Symptom:** It passed a copy of a trimmed log whose only session table was damaged, or whose snapshots were deleted. `promote` then failed, or its engines could not start.
- **Cause:** It read no table, and excused each absent snapshot, because a running standby deletes old ones.
- **Fix:** It checks the tables, excuses only a snapshot that the standby's manifest no longer lists, and requires a table and a snapshot for a log that starts after index 1.
- **Test:** `test_verify_fails_for_a_copy_that_cannot_start` in `tests/cluster/test_incomplete_copy.py`.
