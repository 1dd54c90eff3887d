# A power loss after `init` lost the keys

- **Found by:** an independent test of the core, by a model.
- **Symptom:** On a file system that keeps only synced changes, `keys/` was empty.
- **Cause:** `init` synced the key files but not their directory.
- **Fix:** `init` syncs `keys/`.
- **Test:** `test_init_syncs_the_key_directory` in `tests/cluster/test_node_files.py`.
