# Engines lost a segment that they had split while it was being certified

- **Found by:** `ImportTest.SegmentsWithDifferentBoundariesAreCertified`, which failed in 2 of 24 runs on a busy machine. No release has the bug.
- **Symptom:** After the upgrade to 0.4, all three engines had deleted one range of an earlier release's output, and reported themselves healthy.
- **Cause:** Two engines logged entries 201 to 300 as one segment, and then split it at 251 to match the third engine. Meanwhile their logged lists were agreed on. Each engine then
  replaced its pieces by the certified segment, which none held any more.
- **Wrong guesses:** That the test read a stale report, and that an engine was healthy before its peers had finished splitting. A change for each left the failure rate as it was.
  Printing each engine's manifest at every change showed the cause.
- **Fix:** An engine first joins its pieces, and keeps the result if it has the certified digest. An index counts as absent only after two failed requests, so that an engine
  does not report itself healthy while a peer is joining. The test then passed 108 of 108 runs.
- **Test:** `ImportTest.PiecesOfACertifiedSegmentAreJoinedAgain`, with the mutation `split_segment_is_not_joined`.
