# A new pair could lose its first echoes

- **Found by:** `LatencyBound.NoBehaviorStopsCommitsFor10MillisecondsOnAHostWithoutPauses`, after another fix had changed its timing.
- **Symptom:** A pair of correct replicas committed nothing for 2.5 ms, and was replaced.
- **Cause:** The follower sealed first. Its echoes took the lane's link, overtook the seal certificate and were dropped. Echoes of whole batches have no periodic repeat.
- **Fix:** A follower echoes from the view's start.
- **Cost:** The echoes no longer overlap the view change.
- **Test:** `StoppedLog.FollowerEchoesOnlyInAViewThatItsLeaderHasSealed`.
