# A wiped engine restored a snapshot that only a liar had signed

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After a recovery and the replacement of a host, a firm got 10 messages twice.

**Cause.** A regression: an engine whose replica had trimmed accepted one signature on a snapshot from before a
recovery, if the third engine had none. The liar chose the generation.

**Fix.** A fetched snapshot always needs two signatures of current keys.

**Cost.** [A stall after the loss of two hosts and their keys](bug-new-engine-keys-stall-recovered-engines.md) is open
again.

**Tests.** `test_snapshot_with_one_valid_signature_is_refused_after_a_recovery`.
