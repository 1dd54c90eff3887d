# An engine stayed `lagging` after its replica was rolled back

**Found by.** An independent test of the fixes, by a model.

**Symptom.** Beside a replica that restarted with 0.3.0, a running engine applied every entry but failed
`wait-healthy`.

**Cause.** It kept the previous link's `ProgressAnswer`, and so waited for answers that 0.3.0 does not send.

**Fix.** Log data on a link without such an answer clears the old one.

**Tests.** `ReturnPathTest.AStallEndsBesideAReplicaThatRestartsWithTheEarlierRelease`.
