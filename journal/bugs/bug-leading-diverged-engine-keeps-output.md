# A diverged engine that was ahead of its peers kept its wrong output

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** The engine restored a snapshot and was `running`, but kept a wrong message. With one peer stopped, a stream delivered
0 of 2,000 messages.

**Cause.** It kept only its three newest unaccepted snapshots. It stored an older accepted one without a comparison, and so
took the output below it for correct.

**Fix.** It keeps the digest of each own snapshot until it has compared that one or a later one, also if the download
ends first. A divergence deletes the output above the last equal snapshot, not above the last stored one.

**Cost.** About 150 bytes per snapshot while no snapshot is accepted.

**Tests.** `SnapshotTest.ALeadingEngineDetectsADivergenceAtADroppedCandidate`.
