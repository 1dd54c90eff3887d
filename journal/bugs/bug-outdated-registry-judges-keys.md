# A node that was behind judged keys by its outdated registry

**Found by.** Independent tests of operations, connectors, recorded histories and suspected bugs, by a model.

**Symptom.** Replaying engines and wiped replicas served revoked and rotated keys, and permanently rejected
added ones.

**Cause.** Handshakes and streams were checked against the registry at the replay position.

**Fix.** Each node tracks the time up to which it has the cluster's commits, from its peers' pongs or its
replica's `ProgressAnswer`. A refusal is final only once that time has passed the attempt. After a start, a
node serves readers only once it has caught up; an intact replica that hears of no later batch serves them
after 1 s. Cost: rejections wait for that evidence, and a replaying engine serves no output.

**Tests.** `test_outdated_keys.py` and `DurabilityTest.ReplayingEnginesServeNoStream`.
