# Engines did not count malformed messages

**Found by.** An independent test of the fixes, by a model.

**Symptom.** An engine closed the link of a firm that sent a malformed message, but `status` named no source.

**Cause.** The engine kept no count, and its report had no field for one.

**Fix.** It counts the malformed messages and the malformed or stale records of each firm and peer. It sends them to its
replica as `EngineRefusals`, eight sources per report.

**Tests.** `test_engine_counts_a_malformed_message` and `test_engine_counts_a_malformed_message_of_a_peer`.
