# `close-day --wait` passed a partition that had missed the close

**Found by.** An independent test of markets, by a model (reproduction `close_day_wait_succeeds_although_a_partition_missed_the_close`).

**Symptom.** It printed `"archived":true`, with one partition a day behind.

**Cause.** Each partition waited for its own latest close.

**Fix.** A partition that lacks the market's latest close is incomplete.

**Tests.** `test_partition_that_missed_the_close_gets_no_order_and_no_resume` in `tests/cluster/test_routing_checks.py`.
