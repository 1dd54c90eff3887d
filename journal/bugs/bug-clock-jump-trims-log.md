# A clock that was wrong for 3 s deleted the retained log

**Found by.** An independent test of host faults, by a model.

**Symptom.** With `retention_seconds` of 30 days and clocks a year ahead for 3 s, all replicas deleted 8,150
entries that were seconds old.

**Cause.** Retention compared file times with the raw wall clock.

**Fix.** A segment ages [only by the monotonic clock](../segment-ages.md), and the replica stores the ages. A first fix counted the downtime after 15 minutes of running, and
no interval above twice the retention. A clock that was a little ahead at boot still expired segments early, and frequent restarts postponed the expiry for ever.

**Tests.** `test_clock_that_is_ahead_trims_nothing` in `tests/cluster/test_retained_copies.py`.
`Retention.ClockThatStaysSlightlyAheadExpiresNothing`, `Retention.ReplicaThatRestartsOftenExpiresRarelyClosedSegments` and `SegmentAgesTest`.
`Retention.AgeLimitRemovesOnlyOldSegments` advances the monotonic time, where it had set file times, and asserts the same files.
