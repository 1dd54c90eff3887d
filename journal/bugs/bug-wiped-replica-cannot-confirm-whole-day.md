# A replica that lost its disk could not confirm a whole day

**Found by.** A review of the journal, by a model.

**Symptom.** `close-day` listed it as pending, although it had archived the day.

**Cause.** It saw only the latest close, and took the day to start at index 1.

**Fix.** It takes the previous close from the registry.

**Tests.** `test_replica_that_lost_its_disk_confirms_the_latest_whole_day`.
