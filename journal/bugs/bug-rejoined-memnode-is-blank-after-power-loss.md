# A rejoined memory node was blank after a power loss

- **Found by:** an independent test of the core, by a model.
- **Symptom:** With disk durability, a node that rejoined after damage lost its state in the next power loss.
- **Cause:** The disk kept the old complete sequence, which invalidated the first new record.
- **Fix:** A blank start resets that sequence, at the cost of one sync.
- **Test:** `test_rejoined_memnode_keeps_its_state_in_a_power_loss` in `tests/cluster/test_node_files.py`.
