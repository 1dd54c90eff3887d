# A new gateway user read a removed user's output

**Found by.** An independent test of markets, by a model (reproduction `new_gateway_user_reads_removed_users_output_after_add_partition`).

**Symptom.** After `add-partition`, and a `gateway-user` that missed partition 0, the user got the removed user's session number everywhere.

**Cause.** `add-partition` did not copy the reserved numbers, and the repeat passed its number as if `--session` had named it.

**Fix.** The reservations are copied. Partition 0 assigns a number, which no other user may have had in any partition. See [users of a market](../users-of-a-market.md).

**Tests.** `test_added_partition_keeps_the_number_of_a_removed_user` in `test_market_users.py`.
