# An abandoned login without orders blocked the next one

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A login waited for a sequence beyond the end, and its client sent a Logout Request and closed. The next login
took 10 s or was rejected.

**Cause.** A Logout Request protected a connection even if no order preceded it.

**Fix.** A login replaces an earlier login that has no order before its final packet.

**Test.** `test_login_replaces_a_waiting_login_without_orders`.
