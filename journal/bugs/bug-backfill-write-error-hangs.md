# A write error in a backfill hung the maintenance thread

**Finder.** An independent test of the core, by a model.

**Symptom.** After one failed write of `segments/start`, checkpoints, trimming and the backfill stopped, and SIGTERM
did not end the replica.

**Cause.** The catalog listed the new segment before the log's start. A later range then tried for ever to remove that
first element.

**Fix.** Only a new log start adds a segment before the first.

**Test.** `Backfill.ContinuesAfterAFailedWriteOfTheLogStart`.
