# Pongs were discarded after a sudden rise of the round trip

**Found by.** A model that read `FailureDetector::handle_pong`.

**Symptom.** In the simulator, the timeouts stayed those of a fast network after the replicas' round trip rose from 25 us to 200 ms. Orders still committed.

**Cause.** A pong had to match one of the last 256 pings, which span 95 ms on a fast network. Only a pong can lengthen the ping interval.

**Fix.** A pong also counts if its time precedes the remembered pings and is at most 1 s old. The match only has to keep a liar from shortening its round trip.

**Test.** `SaturatedNetwork.TimeoutsFollowASuddenRiseOfTheRoundTrip`.
