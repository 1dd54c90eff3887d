# One lying replica blocked `add-firm`

**Found by.** An independent test with lying replicas, by a model (reproduction `lying_replica_blocks_add_firm`).

**Symptom.** Up to 20 of 20 runs failed with "the replicas have room for 0 firms".

**Cause.** The lower capacity of the first two equal answers was final. `firms` ended its list by the same value.

**Fix.** If that capacity is too low, both commands ask again until two replicas agree on whether the firm fits.

**Tests.** `test_one_replica_without_room_does_not_block_add_firm` in `test_membership_commands.py`.
