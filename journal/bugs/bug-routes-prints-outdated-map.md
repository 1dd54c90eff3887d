# `routes` printed an outdated map

**Found by.** An independent test of the code behind the promises, by a model (reproduction `routes_prints_outdated_map`).

**Symptom.** Beside a liar and a lagging replica, it printed a key's former partition and exited with 0.

**Cause.** Any two equal routing answers counted, and so did the first partition to answer, even one that had missed the close.

**Fix.** The answers must be current. A partition that is halted with pending moves says that it may be outdated, and then all are asked.
Cost: between a halt and its close, `routes` and `submit --key` fail while a partition is down.

**Tests.** `test_liar_and_lagging_replica_give_no_outdated_answer`, and `test_partition_that_missed_the_close_gets_no_order_and_no_resume`
in `tests/cluster/test_routing_checks.py`.
