# A restored backup reused the name of an archived segment

**Found by.** An independent test of storage, by a model (reproduction `restored_backup_reuses_archive_name`).

**Symptom.** A write-once `archive_command` got other bytes under an existing name, and failed indefinitely.

**Cause.** The suffix covered only the salt and the last digest. A backup keeps the salt, and reaches the same entry in other
blocks.

**Fix.** The suffix is a checksum of all block headers, each of which has the checksum of its block. The archiver computes it
during its check.

**Tests.** `Archiving.RestoredSegmentWithOtherBlocksGetsAnotherName`.
