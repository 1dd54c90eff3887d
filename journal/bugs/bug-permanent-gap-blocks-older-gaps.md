# A permanent gap in the archive blocked the older gaps

- **Found by:** an independent review of recent fixes, by a model.
- **Symptom:** While no peer could serve the highest gap, the replica fetched no older one.
- **Cause:** It asked only for the highest gap.
- **Fix:** Every second probe is for one of the older gaps, in turn.
- **Cost:** With several gaps, the highest is probed every 10 s and not every 5 s. A new gap waits for the current gap's fetch to end.
- **Test:** `Backfill.PermanentArchiveGapDoesNotBlockAnOlderGap`. It was not run on real processes.
