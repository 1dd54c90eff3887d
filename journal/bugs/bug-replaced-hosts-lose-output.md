# Replacing two hosts in turn lost stored output

**Found by.** A review of the documented limits, by a model.

**Symptom.** A stream from before the newest snapshot ended as `kNotRetained`.

**Cause.** An engine that restored a peer's snapshot never obtained the output before it, and a firm needs two copies.

**Fix.** `OutputFetcher` fills each gap with the blocks for which both peers send the same bytes. The engine reports
`lagging` to its replica while that makes progress, so `wait-healthy` waits.

A single remaining copy needs [a second signature](bug-only-copy-of-output-is-not-fetched.md).

**Cost.** A wiped engine downloads up to `output_retention_bytes` from each peer.

**Tests.** `test_output_survives_the_loss_of_engine_files`.
In `SnapshotTest`: `OutputSurvivesWipingTheHostsInTurn`, `AGapBetweenStoredOutputIsFetched` and
`OutputThatDiffersBetweenThePeersIsNotFetched`.
