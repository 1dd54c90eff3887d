# One lying replica failed `export` and `tail` on a trimmed log

- **Found by:** an independent test with lying nodes, by a model (reproduction
  `lying_replica_fails_export_of_trimmed_log`).
- **Symptom:** A liar reported a start just above each requested index, and the commands used up their 16 attempts.
- **Cause:** The quorum reported the lower of the first two starts.
- **Fix:** It reports the value of `decide_value()`, and the higher of two starts if the third replica is unreachable or
  silent for 1 s. `StartSelector` passes a start that keeps rising.
- **Test:** `QuorumSubscriberTest.OneFalseStartDoesNotLowerTheReportedOne`, and the two tests after it.
