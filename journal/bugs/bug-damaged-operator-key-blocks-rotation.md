# A damaged key file blocked its own rotation

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** `rotate-key operator-0 --operator 1` committed, and then exited with `is not a key file`.
- **Cause:** The rotation parsed the old file to keep it as a former key.
- **Fix:** A malformed file counts as no key there, among the former keys and in a successor cluster.
- **Test:** `test_damaged_operator_key_file_is_rotated` in `tests/cluster/test_repeated_key_commands.py`.
