# `recover` and `verify` trusted a checkpoint of a stolen former key

- **Found by:** The [fix for running replicas](bug-former-key-forges-checkpoint.md), by a model.
- **Symptom:** `recover` kept a liar's trimmed fork as proved, and `verify` reported it as signed.
- **Cause:** A former key counted as one of a certificate's two signers.
- **Fix:** Such a certificate counts only if two replicas have stored its checkpoint. `verify` still checks it against
  the log of the replica that has it.
- **Cost:** Until the first checkpoint after a replacement, `recover` may need `--source`, and `verify` on one host may
  report `no signed checkpoint`.
- **Test:** `test_former_key_proves_no_checkpoint_of_one_replica` in `tests/cluster/test_recovery_safety.py`.
