# A host that withholds cycles changed views

**Found by.** `LatencyBound.HostThatWithholdsCyclesFromEveryReplicaChangesNoView`, when another change altered its random draws.

**Symptom.** In that scenario's form of `2625519`, 21 of 62 runs with other seeds changed a view after the first second.
A first fix had left this, and added a wait for a full view to the scenario. That wait is removed.

**Causes.**

1. The allowance followed the last 0.5 s, which hold about five pauses, and had a floor of 10 ms. Consecutive pauses of the two peers
   stall a batch for up to 40 ms.
2. The exclusions before the timeouts had adapted left a debt, so a correct replica stayed out for up to 4 s.

**Fix.** While a replica's pauses of the last 1.4 s exceed 25 ms, its timeout includes four times the longest, and it cancels the
debt, at most once in 30 s. All 302 runs with seeds 0 to 150 pass.

**Cost.** On a host that withholds over 1.8% of the time, a failover takes up to 40 ms longer, and a liar gets about five more
readmissions per 30 s.

**Not fixable.** The first pauses still replace a member, which returns when it resumes. See [the argument](../liveness-limits.md).

**Tests.** That scenario, `WithheldCyclesChangeNoViewWithOtherSeeds`, `LiarHasAProbationOnAHostThatWithholdsCycles` and, expected to fail,
`HostThatStartsToWithholdCyclesChangesNoView`.
