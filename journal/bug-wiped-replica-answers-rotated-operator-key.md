# A wiped replica shows its status to a rotated operator key

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Until it has caught up, a wiped replica with the `cluster.toml` from before `rotate-key operator-0` answers `status` for the old key.
  That key can commit nothing.
- **Cause:** Only the log and the new file record the rotation, and the replica has neither.
- **Open:** [No fix is possible](inherent-limits.md#an-isolated-wiped-replica-accepts-a-rotated-operator-key) unless the replica reaches two correct peers.
  For that case, one rule needs no new message: refuse operators while both peers report a longer log. It was rejected, because it also refuses
  valid keys, so `status` would show every replica that catches up after a start as unreachable.
- **Avoidance:** Give every node the new `cluster.toml` after the rotation. The memory nodes need it in any case.
- **Test:** `test_wiped_replica_gives_no_status_to_a_rotated_operator_key` in `tests/cluster/test_outdated_keys.py` is expected to fail.
