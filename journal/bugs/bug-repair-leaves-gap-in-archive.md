# A repaired segment was deleted without being archived

**Found by.** An independent test of storage, by a model.

**Symptom.** After a flipped bit in a segment's first block, its entries never reached the archive, although
`close-day` and `archived_index` covered them.

**Cause.** The repair merged the segment into its archived predecessor. Retention kept the old list of files,
and the archiver counted the missing file as archived.

**Fix.** Retention lists the files again after a repair. The archiver records index ranges, checks every block
before it runs the command, and gives an extended segment a unique name. Cost: each archived segment is read
once more.

**Tests.** `test_damaged_segment_is_repaired_and_archived` in `tests/cluster/test_retained_copies.py`.
