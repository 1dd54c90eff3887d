# A key command replaced a linked `cluster.toml`

- **Found by:** an independent test of host set-ups, by a model.
- **Symptom:** The link's target kept the old key.
- **Cause:** The new file was renamed over the link.
- **Fix:** The link's target is replaced. Linked key files are still replaced themselves.
- **Test:** `test_rotation_updates_the_target_of_a_linked_config` in `tests/cluster/test_node_files.py`.
