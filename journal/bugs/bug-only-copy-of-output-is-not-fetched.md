# The only copy of output could not be fetched

**Found by.** A review of the documented limits, by a model.

**Symptom.** After two engines lost their files, or one did beside a stopped or lying peer, streams from before the newest
snapshot ended as `kNotRetained` or stalled.

**Cause.** An engine stored only blocks that both peers sent, because nothing else could prove them.

**Fix.** Each engine stores its peers' signatures of each segment's range and SHA-256. An engine signs only output that an accepted
snapshot covers. After the pass with both peers has ended or timed out, the fetcher takes a segment from one peer if another engine's current key has
signed it, in a generation whose entries recovery has kept. That is still the word of two engines, as for a snapshot.

**Left open in 0.3.** Output without such a signature, see [the limits](../inherent-limits.md#one-engines-files-prove-nothing). Peers whose
segment boundaries differ do not sign each other's segments. A segment is skipped if its only copy has a damaged block.

**Cost.** One message type in each direction, which 0.3.0 is never sent. Two signatures and one file per segment, without a sync.
Each engine reads its index files again every 10 minutes to renew them.

**Tests.** `OutputVotesTest`, and the cases of `test_output_survives_the_loss_of_engine_files` with two simultaneous losses.
`TwoWipedEnginesFetchUnsignedOutput` was expected to fail.

**Fixed in 0.4** for output that the log certifies: `SnapshotTest.TwoWipedEnginesFetchTheOnlyCopy`.

**Open.** Output of 0.3.0 or earlier that only one engine holds, on a trimmed log. `ImportTest.AFirmReadsOutputThatOnlyOneEngineHeld` is expected to fail.
