# A close applied a move that its check had not seen

**Found by.** An independent test of markets, by a model (reproduction `move_keys_during_close_day_gives_key_two_partitions`).

**Symptom.** `move-keys` completed between the check and the close, and the former owner crashed. Both partitions were open with the key.

**Cause.** The close was not tied to the state that its check had read.

**Fix.** While moves are pending, the replicas admit only a checked close, under the command number that follows the check. See [the
decision](../routing-enforcement.md).

**Tests.** `test_close_applies_no_move_that_its_check_has_not_seen` and `test_command_after_the_check_fails_the_close` in
`tests/cluster/test_routing_checks.py`.
