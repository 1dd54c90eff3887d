# A spare replaced a host that started late

**Found by.** An independent review of the code, by a model (reproduction `late_start_replaces_healthy_host`).

**Symptom.** After a stop of the whole cluster, a replica that started 15 s late had lost its seat.

**Cause.** A holder that had not started yet had the timeout of one that had failed.

**Fix.** A node waits six times `spare_timeout_us` for a holder that it has not heard since its own start. No finite time suits every reboot, so a longer delay still needs maintenance. The cost: if a node restarts while a host is lost, the repair can take 60 s instead of 10 s.

**Tests.** `SilenceTrackerTest.NodeThatStartsLateGetsALongerTimeout`. `SilenceTrackerTest.NodeThatStartsMinutesLateKeepsItsSeat` is expected to fail: until it starts, a late host sends exactly what one sends that was lost during the stop, and that one must be replaced with no operator.
