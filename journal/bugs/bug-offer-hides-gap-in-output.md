# An engine's offer hid a gap in its output

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After one engine had skipped entries and another was wiped, streams ended as `kNotRetained` although the
log was complete.

**Cause.** `OutputOffer` started at the oldest segment, so the wiped engine saw two complete copies and skipped the
entries too.

**Fix.** The offer starts after the last gap in any firm's sequences.

**Tests.** `SnapshotTest.AWipedEngineReplaysTheGapInAPeersOutput`.
