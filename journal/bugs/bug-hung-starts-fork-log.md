# A start that hung in an epoch write stayed intact, and two of them forked the log

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** A replaced process resumed as intact and fenced its replacement. Two of them acknowledged ten indexes a second time.
- **Cause:** A raise was unconditional, so a late one erased the lower epoch in which the replacement had voted.
  [Epoch ranges](bug-two-copies-share-an-epoch.md) introduced this. A read before the write only narrows the window.
- **Fix:** A start's write names the highest epoch that it may replace, in spare bits of the request counter. An intact replica moves
  from its own epoch to the next base and then to its random epoch, each time only after two nodes hold the previous one. The buffer keeps
  its epoch while only the base is stored, so a restart repeats the same condition. Two conflicting answers set the recovering mark.
  A start also reads again after each write to its disk, for memory nodes of 0.3.0.
- **Cost:** Two more round trips per start. With one conflicting answer and one failed node, an intact replica waits for that node.
  The loser of two simultaneous starts can leave a higher epoch on one node, which refuses the winner until it restarts.
- **Related:** [Four cases](bug-erased-epoch-hides-replacement.md) in which the condition is not enough.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.StartIsNotIntactAfterAnotherProcessHasStarted`.
