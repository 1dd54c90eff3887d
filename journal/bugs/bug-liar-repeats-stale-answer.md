# A liar and a lagging replica gave outdated answers

- **Found by:** A review of the earlier fixes, by a model.
- **Symptom:** `tail --quorum` and `export` ended early and exited with 0. `show-firm` showed a suspended firm as active, and
  `close-day --wait` reported the previous day.
- **Cause:** A replica answered from its own log, however old, and a liar supplied the second equal answer.
- **Fix:** Until a replica is [current](../../docs/internals/protocol.md#current-answers) as of the opening of the link, it flags
  its [registry answers](bug-three-equal-replicas-do-not-answer.md) and its committed index. A reader asks for the flag with a bit of its stream id, because a new message type would count
  as malformed in 0.3.0. Three reports that the reader has reached need no confirmation.
- **Cost:** An operator's command starts up to 60 ms later, or 0.5 s on an idle log with one replica down. With one replica
  and two memory nodes down, these commands time out. Replicas of 0.3.0 count as current.
- **Test:** `test_stale_answers.py` and `QuorumSubscriberTest.LiarAndLaggingReplicaDoNotLowerTheCommittedIndex`.
