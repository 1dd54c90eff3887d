# A reader missed an engine that moved back to its first address

**Found by.** An independent test of operations, by a model.

**Symptom.** A gateway reported a running engine as unreachable for ever.

**Cause.** The connector started at the reloaded address, but was told only of addresses that differ from the
initial one.

**Fix.** It starts at the initial address.

**Tests.** `test_gateway_follows_an_engine_back_to_its_first_address`.
