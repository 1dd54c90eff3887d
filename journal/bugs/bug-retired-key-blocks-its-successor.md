# A retired key blocked its successor

**Found by.** An independent review of the code, by a model (reproduction `retired_key_blocks_its_successor` and `replaced_replica_blocks_its_successor`).

**Symptom.** The old holder kept 64 membership links to each node, and the new key was refused for lack of quota.

**Cause.** The membership agent never checked the keys of its links, and the quota was per identity.

**Fix.** The agent closes the links of void keys at each tick. The quota is per key, because a ring that the old holder leaves unread keeps its reservation after the close.

**Tests.** `test_retired_links.py` and `PeerQuota.RetiredKeyDoesNotUseTheQuotaOfItsSuccessor`.
