# `wait-healthy` missed a running node's file with former keys

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** `wait-healthy` passed although a replica had the `cluster.toml` from before `replace-node`. Its next start exited with 2.
- **Cause:** A running node ignores that file, and reported the keys in its memory.
- **Fix:** Replicas and memory nodes report the replica keys of the file.
- **Test:** `test_running_node_with_a_file_of_former_keys_is_named` in `tests/cluster/test_health.py`.
