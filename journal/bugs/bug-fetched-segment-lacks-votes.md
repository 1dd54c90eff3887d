# A fetched segment lacked votes after `wait-healthy`

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A segment that was lost and fetched again had no votes for up to 10 minutes, so no peer could fetch it from this engine alone.

**Cause.** A fetch deletes the old votes, but the collector still counted them as stored. The state did not depend on the collector.

**Fix.** The collectors request the votes for each fetched segment first. The engine is `lagging` until each request has been answered or has timed out.

**Cost.** `wait-healthy` takes up to 10 ms longer per fetched segment, or 2 s beside a faulty peer that does not answer.

**Tests.** `OutputVotesTest.ARefetchedSegmentGetsNewVotes`. `FaultyOutputPeerTest` checks the votes at the first healthy report.
