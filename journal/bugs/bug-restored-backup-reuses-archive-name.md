# Two segments got the same archive name after a recovery from backups

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** With `cp -n` as the command, `close-day` reported a day archived whose file was never stored.
- **Cause:** The name's suffix was the file's salt, which a restored segment keeps. A repeated `close-day` closed it at
  the same index.
- **Fix:** The suffix also depends on the last batch's chain digest.
- **Test:** `Archiving.RestoredSegmentWithOtherEntriesGetsAnotherName`.
