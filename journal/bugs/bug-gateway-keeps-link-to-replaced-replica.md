# A gateway kept querying a replaced replica

**Found by.** An independent test of the connectors, by a model (reproduction `gateway_keeps_link_to_replaced_replica`).

**Symptom.** An isolated replica still reached the gateway, and was replaced. After a later crash of another, every login failed, and a user traded after `gateway-user --remove` had exited with 0.

**Cause.** The links for queries did not watch the replicas' keys, as a client's do. The command also waited only for a gateway that two replicas reported, and one of the two had never heard it.

**Fix.** A gateway's and an operator's links end when their replica is replaced. The command waits until two replicas lack each gateway or have its confirmation. The cost: while one replica is down, a liar can make it fail.

**Open.** The replicas keep the gateways' reports in memory, so a gateway that is silent while two of them restart is forgotten, and the command succeeds (reproduction `restart_hides_gateway`).
Believing one replica would let a liar fail every such command, and would not cover a restart of all three. A fix needs a stored list of gateways; none was tried.
`test_removal_waits_for_a_gateway_that_was_silent_during_restarts` is expected to fail.

**Tests.** `LiveConfigTest.OperatorLeavesAReplacedReplicaThatKeepsItsLink`, `test_removal_waits_for_a_gateway_that_one_of_two_replicas_knows`.
