# A peer that closed its link made `wait-healthy` pass during a fetch

**Found by.** A review of the fixes, by a model.

**Symptom.** A fetching engine sent one report with the state `running` and two peers.

**Cause.** An unreachable peer ended the `lagging` state at once, but lowered the peer count only at the next tick, up to 10 ms later.

**Fix.** The count is lowered first. A report has the lower of the counts that were read before and after the state.

**Tests.** `FaultyOutputPeerTest.AClosedLinkHidesNoFetch`.
