# A replica with the `cluster.toml` from before `replace-node` counted as faulty

- **Found by:** a review of the protocol, by a model.
- **Symptom:** It took certificates with the new key for forgeries, and ignored their seals. With a liar, a fork was argued and
  not reproduced.
- **Cause:** Nothing kept a replica from returning to the old file. One that never had the new file is harmless: the new
  replica signs no certificate until it has recovered, which takes a link to both peers.
- **Fix:** Before it links with a peer, a replica durably marks that peer's former keys. It refuses to start with a file in which
  a marked key is current, and no running process reloads such a file. The retirement in the log cannot serve as the mark:
  it commits before the new file exists, so an interrupted `replace-node` would prevent every restart.
- **Cost:** A replica whose disk refuses writes does not link with a new replacement.
- **Test:** `test_replica_does_not_return_to_the_keys_before_a_replacement` in `tests/cluster/test_health.py`.
