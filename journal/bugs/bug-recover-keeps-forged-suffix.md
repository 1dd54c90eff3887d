# `recover` kept orders that only a lying replica had

- **Found by:** An independent review, by a model (reproduction `recover_keeps_forged_orders`).
- **Symptom:** After a power loss, five orders that no correct replica had seen became part of the log.
- **Cause:** Recovery keeps the longest log, and orders are unsigned.
- **Fix:** Partial. If both other replicas are intact and neither voted for the suffix, `recover` refuses until `--source` names a log. After a power loss no file separates the two cases, so the reproduction still fails; see [the checks of a failover](../failover-checks.md).
- **Tests:** `test_entries_that_no_intact_peer_voted_for_need_a_decision`, and the expected failure `test_a_forged_suffix_is_dropped_after_a_power_loss`, in `tests/cluster/test_recovery_results.py`.
