# After a recovery, a new firm got a revoked firm's key

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** `add-firm` activated the id and secret key of a firm whose addition and revocation were void.
- **Cause:** Any addition without `--public-key` counted as the repetition of a void one whose key file existed.
  The fix for [void additions](bug-void-add-firm-cannot-be-repeated.md) introduced this.
- **Fix:** Only `--public-key` selects a void addition, also for `add-subscriber`.
- **Test:** `test_void_addition_is_repeated_with_its_id` in `tests/cluster/test_repeated_key_commands.py`.
