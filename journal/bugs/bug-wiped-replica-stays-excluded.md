# A wiped replica stayed excluded under load

- **Found by:** An independent test of the limits, by a model (reproduction `wiped_replica_stays_excluded_under_load`).
- **Symptom:** It did not vote until the load ended, or joined and was excluded again within 30 ms.
- **Causes:**
  1. Its lanes lost [attachments](bug-restart-loses-attachments.md), and held [orders that they could not use](bug-paused-replica-never-returns.md).
  2. After 5 s in a view, it reported that it kept up if it held any order. A catch-up used up those 5 s, which are meant for clients to connect.
  3. Its checkpointer replayed the log that the table was about to replace, on the thread that downloads the table. 110 MB took 2.9 s, after which the replica needed a newer table.
- **Fix:** The 5 s start when the replica is no longer far behind. The checkpointer pauses while both peers offer a table and one is being downloaded: 129 MB now take 0.2 s.
- **Tests:** `MembershipRules.TimeFarBehindDoesNotCountTowardsReadmissionWithoutOrders`, `CheckpointTransferTest.OnePeerCannotMakeAReplicaReplaceItsLog`, and `test_replica_returns` in `rejoin_campaign.py`.
