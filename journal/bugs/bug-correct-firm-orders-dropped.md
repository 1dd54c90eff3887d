# Replicas dropped a correct firm's orders after it reopened a session

**Found by.** An independent test of the clients, by a model.

**Symptom.** Twenty runs of `slotlog submit` had 400 to 900 orders counted as `rate_limited` on each replica, without a
rate limit. Each drop cost a resend timeout.

**Cause.** `FirmLimits` derived its refunds from the session's sequence, so the commits of earlier sessions stayed charged.

**Fix.** It uses the slot's commit count over all generations, which the session table already kept for its history.

**Tests.** `test_successive_sessions_have_no_order_dropped` in `tests/cluster/test_submit_and_tail.py`.
