# A liar hid a standby's lag

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With a liar and a cut-off replica, a standby that was 1,000 orders behind reported 0.2 s.
- **Cause:** The lag trusted any two committed indexes.
- **Fix:** It needs two `ProgressAnswer`s, which say as of when a replica is current. A bit of the
  stream id asks for the first answer, so a replica of 0.3.0 gets no query that it would count as malformed. `lag_entries` stays a number,
  for programs that parse it, and is a lower bound.
- **Cost:** With one replica down and an idle log, the reported lag is up to 0.5 s higher. Without a working view, it grows.
- **Test:** `test_liar_and_lagging_replica_do_not_hide_the_lag_of_a_standby`.
