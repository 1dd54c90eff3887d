# A slice prevented the fetch of its signed segment

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A faulty peer confirmed half of a segment. The wiped engine never stored the other half.

**Cause.** A signed segment had to lie within one gap.

**Fix.** Once it is verified, it replaces the stored segments that it contains.

**Tests.** `OutputVotesTest.ASignedSegmentReplacesItsSlices`.
