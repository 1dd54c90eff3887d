# An `add-firm` that a recovery made void could not be repeated

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The repeat took the next id, or failed with "same public key".
- **Cause:** The id came only from `cluster.toml`, which still had the firm.
- **Fix:** After a recovery, an addition takes an id of that file that the cluster lacks. If the replicas have the key
  from their own file, `--public-key` selects the firm, provided that no command names it. Without that key, a new firm
  could get an id that is in use.
- **Test:** `test_void_addition_is_repeated_with_its_id` in `tests/cluster/test_repeated_key_commands.py`.
