# A stolen former key and a liar could give an empty replica a false log

- **Found by:** the [design of node replacement](../node-replacement.md), by a model, which accepted it as a limit.
- **Symptom:** A replica committed false batches, installed a false table or stored a false certificate.
- **Cause:** A former key counted as one of a checkpoint's two signers, for any position before its replacement.
- **Fix:** In a running replica, such a certificate proves nothing by itself.

  | Use | Rule |
  |---|---|
  | Catch-up | Skips it and asks for the next. A later certificate or the other peer's position proves the batches |
  | Installation | Waits until the other peer sends the same checkpoint. One of the two is correct |
  | Repair of lost certificates | Ignores it, unless it is of the replica's own newest table |

  Signing every retained checkpoint again was rejected on paper: it needs the same two peers, and rewrites their journals.
  No message or file format changes.
- **Cost:** Such an installation needs both peers. Only a replaced, wiped or restored replica is behind the replacement, and
  one that is recovering needs both anyway. Older lost certificates of former keys stay lost.
- **Offline commands:** See [`recover` and `verify`](bug-recover-trusts-former-key.md).
- **Tests:** `ScriptedFetch.CertificateOfAFormerKeyCommitsNothing` and the three `*FormerKey*` cases of `checkpointer_test` fail
  without the fix. `test_replica_catches_up_if_its_former_key_signed_every_checkpoint` checks progress on real processes.
  The forgery itself was not run on real processes.
