# A starting gateway accepted logins before it reported

**Found by.** An independent reading of the connectors, by a model.

**Symptom.** `gateway-user --remove` exited with 0 while the user was still connected to a gateway that had just started.

**Cause.** The command waits only for gateways that have reported. A gateway sent its first report after it had read every logged disconnection, one query each, and accepted logins meanwhile.

**Fix.** The latest report precedes the queries on each new link, so the two replicas that answer for a login know the gateway. It also reports while it reads the disconnections.
Holding orders until it has read them all would have delayed each start by a round trip per disconnection.

**Tests.** `test_removal_waits_for_a_gateway_that_accepted_a_login_before_its_first_query`.
