# A failover from a copy of a trimmed log leaves the engines without a snapshot

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** The standby reported `restorable`, and `init --from-cluster` gave no warning. The copy lagged by two snapshots, so each engine
  deleted the old hosts' snapshots as void, and waited for index 1. Orders committed and got no answer.
- **Cause:** A standby copies no snapshots, and an engine keeps only those near its own replica's durable index.
- **Left open in 0.3:** A fix needs a standby that fetches snapshots, for which a subscriber's key has no access to the engines. It was not attempted.
  `init` now warns before any node starts, with the usable range of snapshots and the alternative: a copy from index 1.
- **Test:** `test_a_copy_of_a_trimmed_log_can_be_completed` in `tests/cluster/test_standby.py` checks the warning.
  `test_engines_continue_from_a_copy_of_a_trimmed_log` was expected to fail.

**Fixed in 0.4.** The standby copies snapshots and output, and `test_engines_continue_from_a_copy_of_a_trimmed_log` passes.
