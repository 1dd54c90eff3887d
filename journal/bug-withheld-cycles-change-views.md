# A host that withholds cycles changed views (partly fixed)

**Found by.** `LatencyBound.HostThatWithholdsCyclesFromEveryReplicaChangesNoView`, when another change altered its random draws.

**Symptom.** With a tenth of the cycles withheld, 21 of 48 runs with other seeds changed a view after the first second.

**Cause.** The allowance follows the last 0.5 s, which hold about five pauses. After a few short ones it fell below
a peer's next pause.

**Fix.** Once it has reached 10 ms, the failure timeout keeps that much until the recent pauses total under 5 ms. Cost: a
failover can take 10 ms longer for 0.7 s more.

**Open.** 10 of the 48 runs still change a view. In the two that were traced, it was the readmission of a replica that had been
excluded in the first second, before the pauses added up.

**Tests.** That scenario and, expected to fail, `LatencyBound.HostThatStartsToWithholdCyclesChangesNoView`.
