# A successor cluster installed a node key of the abandoned site

- **Found by:** An independent test of the key commands, by a model.
- **Symptom:** After an interrupted `rotate-key engine-1` or `replace-node` and a failover, the same command succeeded with the old site's key.
- **Cause:** `init --from-cluster` copied the nodes' `.key.new` files with the clients' keys.
- **Fix:** It deletes those copies.
- **Test:** `test_successor_does_not_reuse_the_pending_key_of_a_node` in `tests/cluster/test_repeated_key_commands.py`.
