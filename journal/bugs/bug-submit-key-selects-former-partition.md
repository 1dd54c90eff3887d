# `submit --key` selected a key's former partition

**Found by.** An independent test of markets, by a model (reproduction `submit_key_sends_order_to_former_partition`).

**Symptom.** 17 of 20 orders went to a halted partition that had missed the close.

**Cause.** The first partition that claimed the key won, whatever its day.

**Fix.** A claim of a partition that may be outdated counts only if no other has a later day.

**Tests.** `test_partition_that_missed_the_close_gets_no_order_and_no_resume` in `tests/cluster/test_routing_checks.py`.
