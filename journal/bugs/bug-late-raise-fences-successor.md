# A killed start's late raise fenced its successor

- **Found by:** the simulator, in seed 96169.
- **Symptom:** A replica that had no replacement counted as replaced, and never finished its start.
- **Cause:** Any higher epoch after the first read counted as a replacement's. The fix for
  [hung replicas](bug-hung-replica-fences-its-replacement.md) introduced this.
- **Fix:** With [epoch ranges](bug-two-copies-share-an-epoch.md), no write of a dead predecessor exceeds the successor's
  base, and every completed replacement does.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.LateRequestsOfAKilledPredecessorDoNotSupersede`.
