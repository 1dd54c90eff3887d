# Damage in one frame on all replicas was never repaired

**Finder.** An independent test of the fixes, by a model.

**Symptom.** No repair finished, although each block had a valid copy on some replica.

**Cause.** A replica answered repair requests with its ordinary reader, which returns no block after damage in the same
frame.

**Fix.** It also serves those blocks. The requester verifies their chain.

**Test.** `DamageTest.RepairRequestGetsAValidBlockAfterADamagedOne`.
