# A session for the next day disturbed today's session

- **Found by:** An independent test of the clients, by a model (reproductions `next_day_session_blocks_disconnect` and `next_day_session_delays_orders`).
- **Symptom:** Today's orders took up to 2.9 s, and a dead client got no disconnect entry. A close of the waiting session never finished.
- **Cause:** The waiting session attached, and its queries counted as heartbeats, although its open could not commit.
- **Fix:** A session that names a day only probes until two replicas report that day.
- **Cost:** It learns of the day's start at its next query, up to 1 s later.
- **Test:** `SessionTest.SessionForTheNextDayOnlyProbesUntilThatDayBegins` and `SessionTest.SessionForTheNextDayClosesAtOnce`.
