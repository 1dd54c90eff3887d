# An interrupted key command could not be repeated

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** After a kill, each repeat failed with "is not a key file".
- **Cause:** The kill left an empty `NAME.key.new`, which counted as the pending key.
- **Fix:** An empty pending file is replaced. `generate-key` still refuses any existing file.
- **Test:** `test_rotation_is_repeatable_after_a_kill_during_key_generation` in `tests/cluster/test_node_files.py`.
