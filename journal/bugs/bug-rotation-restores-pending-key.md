# A rotation restored a replaced key

- **Found by:** A reading of the code, by a model.
- **Symptom:** After an interrupted rotation and one with `--public-key`, the next rotation made the first key valid
  again.
- **Cause:** Its `.key.new` file remained, and counted as not yet used.
- **Fix:** A change with `--public-key` removes a pending file of another key.
- **Test:** `test_rotation_does_not_restore_the_key_of_an_interrupted_run` in
  `tests/cluster/test_repeated_key_commands.py`.
