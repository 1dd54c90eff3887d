# Replacing two hosts in turn lost stored output

**Found by.** A review of the documented limits, by a model.

**Symptom.** A stream from before the newest snapshot ended as `kNotRetained`.

**Cause.** An engine that restored a peer's snapshot never obtained the output before it, and a firm needs two copies.

**Fix.** `OutputFetcher` fills each gap with the blocks for which both peers send the same bytes. The engine reports
`lagging` to its replica while that makes progress, so `wait-healthy` waits.

**Open.** After two engines lose their files at once, one copy remains. Only a non-cryptographic checksum in the
snapshot covers it, so accepting it would let one faulty engine falsify output. For the output that is already stored
no fix exists: the log is trimmed, and nothing that two engines signed distinguishes a false copy. New output could
carry two signatures on a digest of each segment. That is a new file format and protocol, and was not built.

**Cost.** A wiped engine downloads up to `output_retention_bytes` from each peer.

**Tests.** `test_output_survives_the_loss_of_engine_files`, whose case of two simultaneous losses is expected to fail.
In `SnapshotTest`: `OutputSurvivesWipingTheHostsInTurn`, `AGapBetweenStoredOutputIsFetched` and
`OutputThatDiffersBetweenThePeersIsNotFetched`.
