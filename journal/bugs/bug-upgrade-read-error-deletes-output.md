# A read error during the upgrade deleted output

**Found by.** An independent review, by a model (reproduction `upgrade_read_error_deletes_output`).

**Symptom.** The engines converted their output without the unreadable blocks and deleted the originals. The firm read none of
its 200 messages.

**Cause.** An unreadable page read as zeros, and so as damage. The same held for old indexes and snapshots, and for splitting,
joining and merging imported segments.

**Fix.** Each of these throws at a read error before it replaces its source. The conversion ends the engine, and the others are
retried. Cost: a permanently bad sector needs an operator, who replaces the file by a copy from `dd`.

**Tests.** `test_read_error_ends_the_conversion_and_loses_nothing`.
