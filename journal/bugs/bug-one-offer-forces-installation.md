# One peer's offer made a replica install a checkpoint

**Finder.** Independent tests of the core and of storage, by models.

**Symptom.** One trimmed peer left a returning replica with a gap, although the other peer had the entries. One liar made
both correct replicas drop acknowledged orders, with retention off.

**Cause.** The need for an installation depended on the checkpointer's position, and not on what the other peer was
sending.

**Fix.** The checkpoint transfer also takes the state of the fetch from the peers into account.

**Test.** `tests/unit/checkpointer/checkpoint_transfer_test.cpp`.
