# A pause within a pass of the order stage let a removed user's order through

**Found by.** An independent reading of the connectors, by a model.

**Symptom.** A user was removed with `--ignore-unreachable-gateways` while the gateway was paused, and an order that it sent afterwards committed.

**Cause.** The order stage looked for a pause only at the start of a pass. The rest of an interrupted pass submitted what the workers had read since.

**Fix.** It also looks whenever it takes a connection's orders. The cost is one clock read per read of a socket.

**Tests.** `test_pause_within_a_pass_holds_a_removed_users_order`.
