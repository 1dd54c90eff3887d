# On hosts that withhold cycles, a restarted replica changed the view several times

- **Found by:** the measurements of rejoining, and reproduced in the simulator.
- **Symptom:** With 10% of each host's time stolen in slices of 1 to 20 ms, ten restarts caused 56 view changes beyond their readmissions.
- **Cause:** A new process has measured no pause. Its timeout was 6 ms beside its peers' 48 ms or more, so it suspected each of them in turn.
- **Fix:** Heartbeats carry what the sender's own pauses add to its timeout, and a replica adds at least the lower of its peers' reports. The same restarts cause no further view change.
- **Cost:** Four bytes per heartbeat. A quiet replica has the longer timeout if the other correct one pauses and a liar claims the same.
- **Tests:** `LatencyBound.RestartedReplicaStaysInTheViewOnAHostThatWithholdsCycles` and `OnePeersReportOfPausesRaisesNoTimeout`.
