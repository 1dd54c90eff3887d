# A wiped replica shows its status to a rotated operator key

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Until it has caught up, a wiped replica with the `cluster.toml` from before `rotate-key operator-0` answers `status` for the old key.
  That key can commit nothing.
- **Cause:** Only the log and the new file record the rotation, and the replica has neither.
- **No fix at the replica:** Take two runs in which it is wiped while its peers are down, one with an earlier rotation and one without. Its disk,
  its file and its messages show no rotation in either, since memory nodes store no keys of clients. So it treats the key the same in both. Without
  a rotation it must answer, because `status` is how an operator learns that replicas are recovering and that `recover` is needed.
- **Rejected:** Refusing only while a peer reports a longer log would hide each catch-up from `status` and `wait-healthy`, let one liar hide a
  correct replica, and still answer while the peers are down. Storing the operators' keys on the memory nodes needs a new protocol and file format.
- **Avoidance:** Give every node the new `cluster.toml` after the rotation. The memory nodes need it in any case.
- **Test:** `test_wiped_replica_gives_no_status_to_a_rotated_operator_key` in `tests/cluster/test_outdated_keys.py` is expected to fail.
