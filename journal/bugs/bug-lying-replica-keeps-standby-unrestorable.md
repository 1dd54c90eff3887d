# A lying replica kept a new standby unrestorable

**Found by.** An independent test with lying nodes, by a model (reproduction `lying_replica_keeps_standby_unrestorable`).

**Symptom.** The standby never got a session table.

**Cause.** The liar offered a deleted table, served it one byte at a time, and no other offer was considered meanwhile.

**Fix.** Each offer is downloaded only from its replica, and the next replica starts too after 5 s. On a slow link that can triple the table's traffic.

**Tests.** `TableDownloadTest.SlowReplicaDoesNotHideTheOtherOffers`.
