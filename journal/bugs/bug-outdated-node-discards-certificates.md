# A node with outdated replica keys discarded valid certificates

- **Found by:** A review of the protocol, by a model.
- **Symptom:** A blank memory node with the `cluster.toml` from before `replace-node` became ready. It could not verify
  the new key's signatures, so it dropped register writes that it had acknowledged. With a liar, a fork was argued and
  not reproduced.
- **Cause:** No node compared its replica keys with another's.
- **Fix:** Memory nodes send their replica keys within each join answer, and a node ignores the answers of one that has
  a key unknown to it. Every node reports its replica keys as a shared setting.
  [Replicas](bug-replica-returns-to-former-keys.md) have another rule.
- **Test:** `test_memory_node_does_not_rejoin_without_a_replica_key` in `tests/cluster/test_health.py`.
- **Later:** The keys first had a message of their own, whose loss skipped the check. A model found that by reading. It was not
  reproduced, because the harness cannot drop one record of a link, and that message no longer exists.
  `Server.RecordWithAJoinAnswerHasTheReplicaKeys` fails with the separate message.
