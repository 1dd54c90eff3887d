# A gateway outlived a recovery

**Found by.** An independent test of connectors, by a model.

**Symptom.** An idle gateway kept listening after `recover`, and rejected the next login.

**Cause.** It checked the generation only after a rejected session.

**Fix.** It also checks whenever `cluster.toml` changes.

**Tests.** `test_gateway_without_users_exits_after_a_recovery`.
