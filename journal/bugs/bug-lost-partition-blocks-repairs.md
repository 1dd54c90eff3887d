# A lost partition blocked every repair of a late one

**Found by.** An independent test of the [enforcement of routing](../routing-enforcement.md), by a model (reproduction
`market_lost_partition_blocks_every_repair`).

**Symptom.** `add-partition --replace-lost` needed equal days, and `close-day` needed the lost partition.

**Cause.** A regression: `close-day --partition` had been the unchecked way out.

**Fix.** `--replace-lost` accepts differences in the day, the trading state and the routing, and then starts the new partition halted.

**Tests.** `test_lost_partition_is_replaced_beside_a_late_one` in `tests/cluster/test_routing_checks.py`.
