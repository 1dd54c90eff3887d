# `rotate-key engine-N` restored a key that `replace-node` had retired

- **Found by:** A review of the key commands, by a model.
- **Symptom:** After an interrupted `rotate-key engine-1` and a `replace-node replica-1`, the next rotation succeeded with a retired key.
- **Cause:** The interrupted run had saved its key in `cluster.toml`, and left it in `engine-1.key.new`. `replace-node` retired that key, and
  the rotation took the file for one that it had yet to commit.
- **Fix:** `replace-node` first makes such a file the engine's key file.
- **Test:** `test_engine_rotation_does_not_restore_a_key_that_replace_node_retired` in `tests/cluster/test_repeated_key_commands.py`.
