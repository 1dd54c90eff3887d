# A close applied half of a move

**Found by.** An independent test of markets, by a model (reproduction `move_keys_during_close_day_leaves_key_without_partition`).

**Symptom.** The close committed between the two phases of a move, and both partitions rejected the key for a day.

**Cause.** The close was not tied to the state that its check had read.

**Fix.** The partition that has logged the move refuses that close. The repeated `close-day` withdraws the move, and `resume` refuses until
then. See [the decision](../routing-enforcement.md).

**Tests.** `test_close_applies_no_move_that_its_check_has_not_seen` in `tests/cluster/test_routing_checks.py`.
