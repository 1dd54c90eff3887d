# Archive readers followed a void history

**Found by.** An independent test of storage, by a model (reproduction `archive_readers_follow_void_history`).

**Symptom.** After a recovery, `verify`, `tail`, `export` and `init` failed on an archive that had the whole new generation.

**Cause.** Cutting the partly void file removed the only contradiction, so the wholly void files after it had the highest tip.

**Fix.** A wholly void file is excluded once a later generation has an entry at or after its first void index.

**Tests.** `test_readers_skip_void_files_that_have_more_batches`.
