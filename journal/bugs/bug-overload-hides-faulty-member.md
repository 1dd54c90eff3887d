# Overload hid a hung or lying member for 1 to 3 s

**Found by.** A model that compared the promises, and the campaign under load, in which a lying leader once delayed orders by 0.91 s. That run was not reproduced.

**Symptom.** In the simulator, replicas with half-full buffers kept a hung member. With saturated lanes, a liar stopped one firm for over 0.8 s.

**Cause.** Overload raised the failure timeout to 1 s, restarted the timers of signed orders and commands, and stopped the scan for overdue sessions. One
flag stood for saturated lanes, which a liar can cause by releasing commits in bursts, and for disks that block commits, which need the long timeout.

**Fix.** Overload adds 80 ms to the timeout, and the timers and the scan continue. Only back pressure from disks keeps 1 s and restarts
them. A liar's claim of a full buffer is not enough for that.

**Cost.** In overload, a correct member that stalls for 90 ms is replaced, and a firm whose order waits for 0.36 s at two replicas signs.

**Not changed.** An overloaded replica keeps no delay scores, because the slowest correct member holds the backlog. So a liar that keeps the lanes saturated can add up to those 0.36 s.

**Tests.** `Overload.ReplicasWithHalfFullBuffersReplaceAHungMember`, `SaturatedReplicasReplaceACensor` and `SaturatedReplicasTellADelayedFirmToSign`.
`LiarDelaysNoFirmOfSaturatedReplicas` passes since [the 80 ms were removed](../seven-rules.md#overload).
