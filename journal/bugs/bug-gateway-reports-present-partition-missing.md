# A gateway reported an added partition as missing

**Found by.** An independent test of the connectors, by a model (reproduction `gateway_reports_present_partition_missing`).

**Symptom.** After `add-partition --partition 2`, the process of partition 1 logged at each start that the directory lacked partition 2.

**Cause.** It counted the partitions in its own subdirectory.

**Fix.** It counts those of the market's directory.

**Tests.** `test_gateway_serves_an_added_partition_that_never_had_a_removed_user`.
