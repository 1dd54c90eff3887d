# A replica took its own partial raise for another process's

- **Found by:** An independent test of the fixes, by a model, and the simulator with seed 96933.
- **Symptom:** With one memory node down, an intact replica did not finish its start.
- **Cause:** A lagging node raised the epoch by its limit, which kept the old offset within a range. [Conditional
  raises](bug-hung-starts-fork-log.md) count such an epoch as a conflict.
- **Fix:** Every partial raise ends at the base of a range. With a lagging memory node of 0.3.0, the start still waits
  for the third node.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.StartCompletesWithOneNodeFarBehindAndOneDown`.
