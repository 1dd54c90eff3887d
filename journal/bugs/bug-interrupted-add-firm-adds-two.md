# Repeating an interrupted `add-firm` added a second firm

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The first firm was active without a key file. `add-subscriber` did the same.
- **Cause:** The next id came from `cluster.toml`, which was saved before the key.
- **Fix:** `keys/NAME.adding` exists while the files are saved, and a repeat completes that id. A pending key alone
  would also match an interrupted rotation. The marker is removed, under the lock, only after the id is printed: SIGKILL
  between the removal and the output used to leave a complete, unreported firm, which `test_add_firm` in
  `test_killed_commands.py` reproduced.
- **Test:** `test_repeated_addition_completes_the_interrupted_one` in `tests/cluster/test_repeated_key_commands.py`.
