# Revoking an incomplete addition blocked `add-firm`

**Found by.** An independent test of markets, by a model (reproduction `add_firm_blocked_after_revoking_incomplete_addition`).

**Symptom.** Every later `add-firm` exited with 2.

**Cause.** The revocation logs an unusable key where the firm is missing, which the repeat took for another operator's addition. The marker file stayed.

**Fix.** A firm that is revoked everywhere ends its addition. The revocation keeps its unusable key: with the real one, an interruption would leave the firm active.

**Tests.** `test_revocation_ends_an_incomplete_addition` in `test_market_users.py`.
