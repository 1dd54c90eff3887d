# A restart extended an archived segment

**Found by.** Independent tests of storage and of recovery, by models.

**Symptom.** After `kill -9` between a day's first commit and its flush, the previous day's segment grew and
was archived again under its name. With `cp -n`, the archive lacked an acknowledged order.

**Cause.** A start continued the last block with records, and deleted the empty segment after it.

**Fix.** A start continues a valid empty last segment. Every segment is archived under a unique name.

**Tests.** `Archiving.RestartDoesNotExtendTheSegmentOfAClosedDay`.
