# A rebuild ignored a partition that only the log named

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction `market_rebuild_ignores_logged_partition`).

**Symptom.** Partition 0 was rebuilt from a directory that lacked an added partition. It started open after a warning, and both accepted one key.

**Cause.** The comparison covered only the partitions of the directory.

**Fix.** That of [the failover's checks](../failover-checks.md): `init --from-cluster` refuses if the log names more partitions than the directory has.

**Tests.** `test_a_partition_that_the_second_site_lacks_is_reported` in `tests/cluster/test_promote.py`, for `promote`, which shares the check.
