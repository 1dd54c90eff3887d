# A successor cluster ignored the key of an interrupted command

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** After an interrupted `rotate-key operator-0` and a failover, every command failed with a missing or wrong key. A firm's key
  file was missing too, and a repeated `add-firm` took another id.
- **Cause:** `init --from-cluster` took the public key from the log or `cluster.toml`, and left its secret in `NAME.key.new`.
- **Fix:** It renames that file if it has the successor's key, and marks an addition that the old `cluster.toml` lacks as unfinished.
- **Test:** `test_successor_has_the_keys_of_interrupted_commands` in `tests/cluster/test_repeated_key_commands.py`.
