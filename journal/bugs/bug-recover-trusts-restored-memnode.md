# `recover` took a restored memory node for proof

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After a whole host was restored, the report excluded a loss without a condition, and 100 orders were
  lost.
- **Cause:** The report assumed, without saying so, that the memory nodes' records are current.
- **Fix:** The report states the assumption. No check is possible: the surviving files equal those of a cluster that
  stopped at the backup and lost nothing.
- **Test:** `test_report_of_no_loss_states_that_memnodes_must_be_current` in `tests/cluster/test_recovery_safety.py`.
