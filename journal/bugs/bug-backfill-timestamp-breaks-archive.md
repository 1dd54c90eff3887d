# A liar's timestamp made an archive unreadable

**Finder.** An independent test of the core, by a model.

**Symptom.** `status` reported 32,000 backfilled entries archived, but `tail --archive` stopped at the first backfilled
segment.

**Cause.** A segment's header has its parent's timestamp, which the chain after it does not prove. The segment was
archived with a liar's value, and readers compared it.

**Fix.** Files join by position and index alone. The position's digest covers the true timestamp, and each entry's
timestamp comes from its own batch.

**Test.** `Backfill.FalseTimestampOfARangeLeavesTheArchiveReadable`.
