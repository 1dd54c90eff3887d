# One firm made the followers count a correct leader as a liar

**Found by.** An independent test of the core, by a model.

**Symptom.** A firm sent one order early and timed its predecessors. After 7 s the followers counted an invalid
message against the leader and left the view.

**Cause.** A version's age counted all scan intervals without a commit, and each replica has its own scan phase. The
followers dropped the order while the leader still counted their echoes. A leader that alone was overloaded
aged no echo at all, with the same result.

**Fix.** A commit resets the ages of its slot, so an age is a time since the same event on every replica. The leader's echoes
expire in real time, also in a stall or overload, where it keeps the orders. Cost: each scan visits all pending versions,
twice per second.

**Tests.** `OrderExpiry` in `tests/simulation/scenarios/order_expiry_test.cpp`, with one scenario per cause.
