# A liar delayed one busy firm by up to 0.5 s

**Found by.** The campaign under load.

**Symptom.** A firm of 50,000 orders per second built a backlog of 0.2 to 0.5 s before it signed.

**Cause.** Only samples made a firm sign. Among 150 firms of a lane, one is sampled every 37 ms, and needed three late samples
in a row on two replicas. A sample that coincided with a resend's commits restarted that count. The session
meanwhile committed one window per resend timeout.

**Fix.** `OverdueScanner` visits every session with pending orders once per eight delay thresholds, so detection no longer depends
on the number of firms or on which orders are sampled. In the simulator the firm signs after 77 ms. A sample of a session that keeps
committing now leaves the score unchanged.

**Tests.** `LatencyBound.TargetedBusyFirmSignsWithinAFewTimeouts`.
