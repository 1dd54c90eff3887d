# With one replica down, the others withheld the log's start

- **Found by:** an independent test of the readers' fixes, by a model (reproduction
  `backfill_withholds_log_start`). No release had it.
- **Symptom:** After a raised retention limit and a restart, `tail` and `export` timed out for as long as the third
  replica was down.
- **Cause:** Only both peers' denial ends a backfill, and a replica reported no trim until then.
- **Fix:** If one peer has trimmed the range, the replica reports its start 30 s after the last progress. The backfill
  continues.
- **Test:** `Backfill.SilentPeerDoesNotWithholdTheStartOnceTheOtherHasTrimmed`.
