# Two wiped engines lost output although the log was complete

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Every stream ended as `kNotRetained` at message 1.

**Cause.** An engine that was four intervals behind always preferred the snapshot, which left one copy of the earlier
output.

**Fix.** It skips entries only if both peers offer the same range of output, or if one has made no offer for 5 s.

**Cost.** A longer replay after such a loss.

**Tests.** `SnapshotTest.TwoWipedEnginesReplayALogThatIsNotTrimmed`.
