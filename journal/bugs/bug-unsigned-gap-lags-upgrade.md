# An engine that lacks hundreds of segments lags during an upgrade

**Found by.** An independent test of upgrades, by a model.

**Symptom.** Of 3,000 output segments of 0.3.0, engine 0 lacked 400. It was `lagging` for over 100 s after each peer's upgrade, so `wait-healthy` timed out.
No output was lost.

**Cause** (from the code, not profiled). With one upgraded peer, the fetcher requests each missing segment, although none has a second vote. The peer lists its
whole directory for each request. A skipped segment does not extend the pass's deadline, so the pass times out and restarts at the gap's end, with a doubled timeout.

**Left open in 0.3.** No fix was tried. That deadline keeps a faulty peer from preventing the later passes, so a fix must keep each pass's position instead of extending it.

The same test saw a related case once. An upgraded engine with 3,307 segments of 0.3.0 restarted after it had computed their digests. It took them for fetched
segments and requested their votes, so it lagged for over 30 s after each peer's upgrade. That case has no test of its own.

**Test.** `FaultyOutputPeerTest.AFetchContinuesBelowSkippedSegmentsAfterATimeout`, expected to fail, shows the restart.

**Fixed in 0.4.** `ImportTest.AnEngineThatLacksManySegmentsFetchesThemAcrossARestart` shows it.
