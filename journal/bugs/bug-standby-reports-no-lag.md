# A stalled standby reported no lag

- **Found by:** Independent tests of links and of recovery, by models.
- **Symptom:** `lag_seconds` was 0 while the copy lacked 27 s of entries.
- **Cause:** An old report got the current time while two links were open. A restart also reset the lag.
- **Fix:** Each replica's report has an estimated send time, and two must be reached. Until then the lag is the age of
  the last entry. A standby whose clock is ahead overstates its lag.
- **Test:** `test_the_lag_covers_a_silence_and_a_restart` in `tests/cluster/test_standby_state.py`.
