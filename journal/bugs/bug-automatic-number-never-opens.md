# With one replica down, a session with an automatic number never opened

- **Found by:** An independent test of the core, by a model (reproduction `core_automatic_number_never_opens`).
- **Symptom:** It stayed `kOpening` on an available cluster.
- **Cause:** One replica reported the number as in use and the other as abandoned, and the client waited for two equal reports.
- **Fix:** After 1 s of disagreement, the number counts as in use.
- **Test:** `SessionTest.SlotIsInUseIfTheOnlyTwoReplicasKeepDisagreeing`.
