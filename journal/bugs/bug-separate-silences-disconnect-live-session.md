# Silences at different times disconnected a live session

- **Found by:** An independent test of suspected bugs, by a model.
- **Symptom:** A polling client that was cut off from each replica in turn got a disconnect entry.
- **Cause:** A derived disconnect and its echo outlasted the silence by seconds.
- **Fix:** A heartbeat withdraws both. The withdrawal is an echo with a zero digest, which a leader of 0.3.0 ignores.
  A [lying leader](bug-liar-combines-silences.md) needed another fix.
- **Test:** `Administration.SilencesThatDoNotOverlapCauseNoDisconnect` in the simulator.
