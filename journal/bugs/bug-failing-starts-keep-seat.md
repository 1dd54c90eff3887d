# A replica that failed at each start kept its seat

**Found by.** An independent test of sites, by a model, from reading.

**Symptom.** A supervisor restarted a replica whose disk failed every write. Each start exited with 1, and no spare took the seat.

**Cause.** The membership agent began before the storage, so each start contacted the other nodes and ended the silence.

**Fix.** The agent contacts nobody until the replica has opened its files and listens, or for a tenth of `spare_timeout_us`. It cannot wait longer, because a replica that reads a large log must keep its seat.
So a start that fails later than that, or a crash after each start, still keeps the seat. Counting failed starts would need a record on the disk that has failed.

**Tests.** In `repair_campaign.py`: `test_replica_that_fails_at_each_start_loses_its_seat`. `test_replica_that_crashes_after_each_start_loses_its_seat` is expected to fail.
