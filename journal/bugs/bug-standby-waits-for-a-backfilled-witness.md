# A standby never asked a backfilled witness again

- **Found by:** A model that read `BatchQuorum`, and then reproduced it with a log of 400 MB.
- **Symptom:** One replica was down, and another was backfilling when the standby asked it for an old batch. The copy then did not grow, even after both
  running replicas had the whole log. `lag_entries` stayed 0, and only `lag_seconds` showed it.
- **Cause:** A `LogError` was final until another witness confirmed a batch, or the link closed.
- **Fix:** The standby repeats the request 1 s after each such error. The delay lets two replicas' errors coincide, which still ends a standby behind the retained log.
- **Test:** `StandbyTest.ContinuesOnceItsOnlyWitnessHasBackfilled`.
