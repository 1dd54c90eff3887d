# One liar got a verified extract that omitted orders

- **Found by:** An independent test of the core, by a model.
- **Symptom:** `tail --archive --since` and `export --archive` skipped archived entries and succeeded.
- **Cause:** The oldest backfilled segment has the timestamp that a peer named for the entry before it. Both readers
  trusted it.
- **Fix:** They use the next entry's timestamp, which the chain proves, as they do for a replica's log.
- **Cost:** On an archive that starts after index 1, `--since` must be later than its first entry.
- **Test:** `Backfill.FalseTimestampOfARangeDoesNotDateAGap`.
