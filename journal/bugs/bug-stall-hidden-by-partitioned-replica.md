# A partitioned replica's engine hid a stall

**Found by.** An independent test of connectors, by a model.

**Symptom.** With one replica cut off and another host's engine down, orders got no answer and no stall was
reported.

**Cause.** An engine measured its lag against its own replica's heartbeats.

**Fix.** It measures the lag against what a working peer of its replica has committed. Cost: engines are
`lagging` while the cluster cannot commit.

**Tests.** `test_stall_behind_a_partitioned_replica_is_reported`.
