# A delayed firm's score rose at a quarter of its rate

- **Found by:** The simulator, after a change to its model moved the phase of the scans.
- **Symptom:** A busy firm that a liar ignored began to sign after 100 ms, which exceeds ten failure timeouts of 10 ms.
- **Cause:** With two scans per resend timeout, one interval raised the score and the other lowered it, although the order was
  overdue for a part of that one too.
- **Fix:** The interval in which an overdue order commits leaves the score unchanged.
- **Cost:** A session whose orders outlast a quarter of the scans now signs, instead of a third.
- **Test:** `LatencyBound.TargetedBusyFirmSignsWithinAFewTimeouts`.
