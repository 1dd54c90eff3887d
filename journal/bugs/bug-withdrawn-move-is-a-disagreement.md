# A withdrawn move left the market unhealthy for good

**Found by.** An independent test of markets, by a model (reproduction `status_reports_routing_disagreement_after_withdrawn_move`).

**Symptom.** `status` reported a disagreement on `routing`, although all partitions routed every key alike.

**Cause.** The digest covered the table, in which a withdrawal leaves rows that name a key's hash partition.

**Fix.** The digest omits those rows.

**Tests.** `test_incomplete_move_leaves_no_key_without_a_partition` in `tests/cluster/test_routing.py`.
