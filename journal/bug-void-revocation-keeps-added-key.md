# A void `add-firm` and `revoke-firm` left the firm's key valid

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** After the recovery the revoked firm was active, or became so once the replicas got the operator's
  `cluster.toml`.
- **Cause:** The file keeps an added firm's key, and only the log has the revocation.
- **Fix:** Both commands leave a marker in `keys/`, and `recover` or `init --from-cluster` on that directory replaces
  the key. `revoke-firm` also accepts a firm that only the operator's file has. Still open: a recovery in another
  directory has no record of the revocation. Marking added keys in `cluster.toml` would fix that, but 0.3.0 could not
  read the file after any `add-firm`.
- **Regressions:** A test of this fix, by a model, found two. The marker also invalidated a later firm with the same id, so it
  now holds the key. A revoked id without a key blocked `add-firm` in a successor, so `revoke-firm` first adds it with an
  unusable key.
- **Test:** `test_void_addition_and_revocation_leave_no_valid_key` and
  `test_void_revocation_from_another_directory_is_repeated`, whose open case is expected to fail, in
  `tests/cluster/test_repeated_key_commands.py`.
