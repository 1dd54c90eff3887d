# A liar delayed one busy firm by up to 0.5 s

**Found by.** The campaign under load.

**Symptom.** A firm of 50,000 orders per second built a backlog of 0.2 to 0.5 s before it signed.

**Cause.** Only samples made a firm sign. Among 150 firms of a lane, one is sampled every 37 ms, and needed three late samples
in a row on two replicas. A sample that coincided with a resend's commits restarted that count. The session
meanwhile committed one window per resend timeout.

**Fix.** `OverdueScanner` visits every session with pending orders once per eight delay thresholds, so detection no longer depends
on the number of firms or on which orders are sampled. In the simulator the firm signs after 77 ms. A sample of a session that keeps
committing now leaves the score unchanged.

With `ignore-unsigned-firm` against a firm of 72,000 orders per second, at 500,000 in total, that firm's p99 over 1.8 s was 13 to 20 ms. On
`2625519` it was 83 to 133 ms. These are four runs each, on a shared host with 32 vCPUs.

**Tests.** `LatencyBound.TargetedBusyFirmSignsWithinAFewTimeouts`.
