# Replacing the replicas in turn lost retained orders

**Found by.** An independent test of operations, by a model.

**Symptom.** With retention and an archive, three replacements by the runbook left 20,395 of 30,000
acknowledged orders on no disk and in no archive. `close-day` then printed `"archived":true`.

**Cause.** An empty replica installed the newest checkpoint and never fetched the retained segments below it.
Neither `wait-healthy` nor the archive cursor noticed the gap.

**Fix.** `LogBackfiller` extends the log backwards, one peer segment at a time, and accepts a segment only
when its chain reaches the trusted start. `wait-healthy` waits for it. The chain does not prove the timestamp
of a start that a peer names, so the next range corrects it and a repair rewrites the header. Offering an
older table instead would have kept the replica out of the view for the whole transfer, and would not have
helped existing logs. The range query is a `RepairRequest` for batch 0, so the wire version is unchanged.
`data/archived` holds index ranges, and `close-day` counts only archives that cover the day. Cost: a
replacement transfers the retained log before the cluster is healthy, and the replica's archive gets
overlapping files. A replica that lost its disk cannot confirm what it archived before, so `archived` can be
false for a day that is whole.

**Tests.** `Backfill`; `test_replacing_disks_in_turn_keeps_the_retained_log` and
`test_close_day_does_not_count_an_archive_that_lacks_part_of_the_day` in
`tests/cluster/test_retained_copies.py`. `test_wiped_and_outdated_replicas_start_with_the_excerpt` asserted
that two replicas stay without the older entries; it now requires three equal logs.
