# Two processes of one replica shared an epoch

- **Found by:** an independent test of the core, by a model.
- **Symptom:** A replica whose disk hung during its start kept running beside its replacement.
- **Cause:** Both read the same epoch and chose its successor, and each took the other's raise for its own.
- **Fix:** Each start takes a range of 2^19 epochs. It raises the base, and only once two nodes hold that, a random epoch
  above it. So an interrupted raise leaves no node above a wiped successor, and simultaneous starts differ. Two
  recovering ones, or two copies of an intact one, draw the same epoch once in 262,143 times. This replaced a second read and a timeout. A nonce in the register was rejected: it changes the memory nodes'
  files and messages, and would not work beside nodes of 0.3.0.
- **Cost:** A start stores and raises its epoch twice. The rate limit exempts the second raise, because it delayed a replica
  that installed checkpoints in a row. A liar can therefore cause 120 verifications per second instead of 60.
- **Since:** [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.ExactlyOneOfTwoSimultaneousStartsContinues` and `tests/cluster/test_frozen_replica.py`.
