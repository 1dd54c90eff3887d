# `abort_session()` during a halt doubled the history

- **Found by:** An independent test of clients, by a model.
- **Symptom:** `get_history()` listed the indexes 2, 3, 4, 2, 3, 4.
- **Cause:** The abort opens the next generation, which fetched the history again and appended it.
- **Fix:** A session fetches its history once.
- **Test:** `SessionTest.AbortDuringAHaltKeepsTheHistory`.
