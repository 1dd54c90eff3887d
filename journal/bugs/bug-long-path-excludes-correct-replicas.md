# On a long path, correct replicas were excluded every 10 s

- **Found by:** an independent test of the promises on separate virtual machines, by a model.
- **Symptom:** With no fault, at a sixth of the highest rate, "most firms' orders wait for it" ended each full view.
- **Cause:** At a round trip of 2 ms, the score's limit was only four delay thresholds, and pauses raised neither the threshold nor the timeout.
- **Fix:** The limit is at least 256 round trips, and a replica's longest pause adds up to 8 round trips to the threshold and 16 to the timeout.
- **Cost:** Up to 27 ms more in a failover between such hosts, and nothing in a rack. [The design entry](../long-path-view-changes.md) has the figures.
- **Tests:** `LongPath.HostThatLosesAQuarterOfItsCyclesStaysInTheView`, and the other `LongPath` scenarios for each term.
