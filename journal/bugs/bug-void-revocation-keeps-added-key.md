# A void `add-firm` and `revoke-firm` left the firm's key valid

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** After the recovery the revoked firm was active, or became so once the replicas got the operator's
  `cluster.toml`.
- **Cause:** The file keeps an added firm's key, nodes accepted each key of that file, and only the log has the revocation.
- **Fix:** `add-firm` marks the key in `cluster.toml`, and nodes take a marked firm's key only from the log. So a void addition is void on
  every host, with or without a revocation. The mark is a comment, because 0.3.0 refuses an unknown key and its clients must read the file.
  Without the comment, a key is valid as in 0.3.0. `revoke-firm` also accepts a firm that only the operator's file has: it first adds the
  firm with an unusable key, since a revoked id without a key blocked `add-firm` in a successor.
- **First attempt:** Both commands left markers in `keys/`, from which `recover` replaced the key. That missed a recovery in another
  directory, and was removed.
- **Regression:** An independent test of the fix, by a model, found that a quote in the comment hid the mark. The parser now looks for the key
  before the `#`.
- **Cost:** After a void `add-firm`, the firm is refused until the command is repeated.
- **Test:** `test_void_addition_and_revocation_leave_no_valid_key` and `test_void_revocation_from_another_directory_is_repeated` in
  `tests/cluster/test_repeated_key_commands.py`, and `ConfigFile.CommentMarksOnlyTheFirmKeyBeforeIt`.
