# A memory node can refuse a running replica until it restarts (open)

- **Found by:** an independent test of the core, by a model.
- **Symptom:** A liar raised its epoch on one memory node, which then missed the successor's start. `wait-healthy`
  reports that the replica has no current answer from it. With another node and another replica down, orders are
  refused. The loser of two simultaneous starts has the same effect.
- **Cause:** A start chooses its epoch from two answers, and a running replica never raises it.
- **Fix:** None. A replica that exceeds an unknown epoch must recover, and a node that lowers one must rejoin. Doing
  either unasked lets a liar cause a second fault. A restart of the replica ends the state.
- **Test:** `OverlappingStarts.NodeThatTheLoserRaisedAnswersTheSurvivor`, expected to fail.
