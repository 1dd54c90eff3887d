# One liar held a repair until the segment expired

- **Found by:** An independent test of the core, by a model.
- **Symptom:** The liar sent one batch per 0.4 s, and the replica's archive never got the segment.
- **Cause:** Any answer extended its turn. A liar that sent one false batch and stopped also started every later
  attempt.
- **Fix:** An attempt has a timeout, which doubles, and the peers take turns at starting one.
- **Test:** `RepairTest.PeerThatAnswersSlowlyLosesItsTurn` and
  `RepairTest.PeerThatSendsOneFalseBatchAndStopsLosesItsTurn`.
