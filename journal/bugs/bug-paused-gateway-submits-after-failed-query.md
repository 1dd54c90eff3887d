# A paused gateway submitted a removed user's order after a failed query

**Found by.** An independent test of the connectors, by a model (reproduction `paused_gateway_submits_after_failed_query`).

**Symptom.** A user was removed with `--ignore-unreachable-gateways` while the gateway was paused. Its network returned 2 s after its process, and the user's later order committed.

**Cause.** After a pause, orders wait for the next query of the disconnections, and a query that timed out released them too.

**Fix.** Only an answer releases them, or a missing or refused gateway key, with which the gateway keeps its connections by design.

**Tests.** `test_paused_gateway_holds_orders_while_its_query_times_out`.
