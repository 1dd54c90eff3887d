# After an abort, a committed order resolved as not committed

- **Found by:** An independent test of the clients, by a model (reproduction `resolve_after_abort_denies_commit`).
- **Symptom:** `resolve_order()` gave `kNotCommitted` for an order of the same handle, so the program submitted it twice.
- **Cause:** `abort_session()` opens the next generation and keeps the history. The guard compared the order with the new generation.
- **Fix:** The session stores the generation that fetched the history, and the guard uses that one.
- **Test:** `ClientTest.ResolvesNoOrderOfItsOwnSessionAfterAnAbort`.
