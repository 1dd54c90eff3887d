# Damaged output was never repaired

**Found by.** An independent test of the fixes, by a model.

**Symptom.** With one damaged index file or block, replacing two hosts in turn lost that segment's output.

**Cause.** Nothing read old output, and a segment's blocks were useless without its one index file.

**Fix.** Each index has a copy. `OutputScrubber` reads both and every block in a cycle. `OutputRepairer` asks the peers
for a damaged block's messages by sequence, so their segment boundaries do not matter, and writes them if both copies are equal
and have the stored checksum, or if [one has the stored digest](bug-block-repair-needs-both-peers.md).

**Cost.** Two more syncs per segment, and one block read per 10 ms: 16 GiB take at least 90 minutes.

**Tests.** `SnapshotTest.ScrubRepairsOutputFromTwoPeersWithOtherBoundaries` and
`test_output_survives_the_loss_of_engine_files`.
