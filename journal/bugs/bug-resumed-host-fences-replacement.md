# A replica that resumed with a memory node fenced its replacement

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** The replacement exited with 2, and the old process continued as intact.
- **Cause:** A start decided on two answers. If one node had missed the replacement's raise, the other's epoch counted as
  that of an interrupted start.
- **Fix:** After an unknown epoch, a start reads all nodes again and waits until two hold such an epoch or two do not.
- **Cost:** If a start first sees a liar's epoch after its first read, and another memory node has failed
  since, an intact replica waits for that node. A recovering one waits for 1 s: waiting for ever failed simulator seed
  13543.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.LaterEpochOnOneOfTwoNodesNeedsTheThirdAnswer`.
