# A faulty peer made a wiped engine store output that no peer signs

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A peer falsified whole segments and confirmed their slices. The wiped engine got no votes for those, so the next wiped
engine could fetch nothing, and a stream ended as `kNotRetained`.

**Cause.** The first mismatch started a slice. Its block layout, which a vote covers, differs from that of the correct peer's segment.

**Fix.** The fetcher stores a slice only after both passes for signed segments have ended without a timeout.

**Left open in 0.3.** A faulty peer can still force a slice of a segment that has no valid vote. It could also withhold that segment, see
[the limits](../inherent-limits.md#one-engines-files-prove-nothing).

**Cost.** Up to three more requests per segment if the peers' boundaries differ.

**Tests.** `FaultyOutputPeerTest.ForcesNoSliceOfASignedSegment`.

**Since 0.4.** The log certifies output, so vote files and this case are gone.
