# A clock that was wrong for 3 s deleted the retained log

**Found by.** An independent test of host faults, by a model.

**Symptom.** With `retention_seconds` of 30 days and clocks a year ahead for 3 s, all replicas deleted 8,150
entries that were seconds old.

**Cause.** Retention compared file times with the raw wall clock.

**Fix.** A segment that this process closed ages by the monotonic clock. An older one counts from the later of
its file time and its last timestamp, and `RetentionClock` counts the downtime only after 15 minutes. Cost:
expiry is up to that late after a start. A clock that is ahead at boot and stays so for longer is
indistinguishable from a long downtime, so [neither counts](../archive-coverage.md#a-clock-that-stays-ahead).

**Tests.** `test_clock_that_is_ahead_trims_nothing` in `tests/cluster/test_retained_copies.py`.
`Retention.AgeLimitRemovesOnlyOldSegments` now polls until the first removal, and asserts the same files.
