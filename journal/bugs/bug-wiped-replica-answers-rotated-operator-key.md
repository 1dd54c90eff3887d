# A wiped replica shows its status to a rotated operator key

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Until it has caught up, a wiped replica with the `cluster.toml` from before `rotate-key operator-0` answers `status` for the old key.
  That key can commit nothing.
- **Cause:** Only the log and the new file record the rotation, and the replica has neither.
- **Fix:** The replica [cannot tell](../inherent-limits.md#an-isolated-wiped-replica-accepts-a-rotated-operator-key) that key from a valid one, so
  every operator gets a [minimal status](../status-always-answers.md) until it has caught up. Refusing operators instead would have shown it as unreachable.
- **Test:** `test_wiped_replica_gives_a_minimal_status_to_a_rotated_operator_key` in `tests/cluster/test_outdated_keys.py`.
