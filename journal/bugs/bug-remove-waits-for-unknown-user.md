# `gateway-user --remove` waited for a partition that never had the user

**Found by.** An independent test of the connectors, by a model (reproduction `remove_waits_for_unknown_user`).

**Symptom.** In a market with a running gateway, every run exited with 1, and said that the user may still trade.

**Cause.** The command awaited the gateways' confirmation of its entry, but a removal of an unknown user records no disconnection.

**Fix.** It waits only in the partitions that know the user.

**Tests.** `test_gateway_serves_an_added_partition_that_never_had_a_removed_user`.
