# A missing segment was trimmed instead of repaired

**Found by.** An independent test of storage, by a model.

**Symptom.** A replica that started without its oldest segment raised `first_index` at once, and reported the
missing entries as archived.

**Cause.** A missing file got the minimum time, so it had expired before the scrubber marked it as damaged.
The archiver counted it as archived.

**Fix.** Listing a missing file marks it as damaged, and its age comes from the log's timestamps. If it
expires unrepaired, the replica logs the gap and leaves it out of its archived ranges, so retention continues.

**Tests.** `test_damaged_segment_is_repaired_and_archived[missing oldest]` in
`tests/cluster/test_retained_copies.py`, and `Archiving.SegmentThatNoPeerRepairsIsTrimmedAndReportedAsAGap`.
