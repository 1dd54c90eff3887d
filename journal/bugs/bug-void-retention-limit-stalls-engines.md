# A void retention limit stalled two engines after `recover`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Two replicas lost `data` but kept `engine`. After the recovery their engines never advanced.

**Cause.** `retain-from-index` still named a void snapshot, so both replicas trimmed above the last valid one.

**Fix.** `recover` and `--import` set a limit at or above the first void index to 1. A replica also fetches
the entries that its engine's limit requires.

**Tests.** `test_recovery_resets_a_void_retention_limit`.
