# A returning replica installed one checkpoint after another

- **Found by:** `test_returned_replica_tolerates_a_second_fault`, and a profile of a paused replica's return.
- **Symptom:** With 10,000 sessions, a replica installed two or three tables in a row, each for 2 to 6 s. It was still recovering 15 s after a wipe, so a second fault caused refusals.
- **Causes:**
  1. The distance above which peers offer a checkpoint was four configured intervals, but a large table multiplies the interval. One installation took 5.6 s and skipped 5M orders, which a fetch delivers in 1 s.
  2. An installation leaves a replica behind by the table's age plus its own duration. On a young log that is more than half of the log again.
- **Fix:** The distance grows with the interval. After an installation, only trimmed batches cause another, until the peers no longer find the replica far behind.
- **Tests:** `LongLogTest.LargeTableLengthensTheFetchedDistance`, `LongLogTest.InstallationIsNotRepeatedUntilTheReplicaHasCaughtUp`, and `test_wiped_replica_installs_one_large_table` in `rejoin_campaign.py`.
