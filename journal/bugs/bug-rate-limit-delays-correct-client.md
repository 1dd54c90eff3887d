# A limited firm's accepted orders waited for seconds, without end

**Found by.** An independent test of operations, by a model. The lagging replica was a lead from reading the code.

**Symptom.** 50 s after a limit was set, orders still waited up to 16 s.

**Cause.** The client sent at exactly the rate at which the replicas' bucket refills, so it never repaid a debt. Two more
things caused debts. A lagging replica charged all sequences up to the order that it received, and the bucket's clock omitted the
lane's pauses. Orders beyond the committed window were not charged at all.

**Fix.** Half of the time for which an order awaits a resend earns no allowance. A replica charges each entry that it receives and
does not hold yet, in real time. Stopping the allowance entirely would give back pressure in a view change to firms far below their limit.

**Tests.** `ClientRepaysAnOvershoot` and `LaggingReplicaChargesOnlyTheOrdersThatItReceives` in
`tests/simulation/scenarios/rate_limit_test.cpp`.
