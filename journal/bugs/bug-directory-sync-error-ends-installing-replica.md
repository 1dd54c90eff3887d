# A failed directory sync after an installation ended the replica

- **Found by:** an independent test of the core, by a model.
- **Symptom:** The replica exited with 1.
- **Cause:** The removal of the shutdown record followed [the retried
  write](bug-epoch-write-error-ends-installing-replica.md).
- **Fix:** It is retried too.
- **Test:** `EpochWrite.FailedRemovalOfTheShutdownRecordIsRetried`.
