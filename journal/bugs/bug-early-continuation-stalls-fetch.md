# An early response stalled a catch-up

- **Found by:** the simulator's scenarios, when a change to the start-up altered their schedule.
- **Symptom:** A replica installed a checkpoint although one peer had every batch, in 7 of 80 seeded runs.
- **Cause:** The response to a continuation was discarded if it preceded the end of the previous request, and was then
  awaited until its timeout.
- **Fix:** Such a continuation is cancelled.
- **Test:** `FetchSources.OneTrimmedPeerCausesNoInstallation` and
  `FetchSources.FalseBatchesAndAnOfferCauseNoInstallation`.
