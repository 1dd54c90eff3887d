# Queries for the history congested a slow link

- **Found by:** A review of the code, by a model; then reproduced through a proxy.
- **Symptom:** At 60 kB/s, four sessions with `fetches_history` took 22 s to open, and their first orders 27 s more.
- **Cause:** Every query during the open asked for 14 KiB of history, and each timeout repeated it. So did a halted
  session with outstanding orders.
- **Fix:** A session asks only after its open has committed, and again only after that replica has sent a
  `SessionState`.
- **Test:** `SessionTest.HistoryIsNotRequestedAgainBeforeAResponse`.
