# `verify-export` passed an extract without the file of an added partition

- **Found by:** A model, as the remainder of an earlier fix (reproduction `verify_export_ignores_added_partition`).
- **Symptom:** With a directory from before `add-partition`, and without `FILE.partition-1`, it called a firm's extract verified.
- **Cause:** Nothing in partition 0's file showed that the market had another partition.
- **Fix:** The query states the partition count, so the signatures cover it. A replica does not answer a query with a lower count than its log has.
- **Rejected:** An unsigned field, which whoever removes a file can remove too. A count that each replica fills in: a replica keeps its last answer, so one that signed just before an addition would differ from its peers at each repeat.
- **Cost:** An extract with a count above 1 has version 3, which 0.4.0 refuses. All others are unchanged. An export that overlaps an addition can time out. `export --partition` now makes the query for the count too.
- **Tests:** `test_verify_export_fails_without_the_file_of_an_added_partition` in `tests/cluster/test_missed_partitions.py`, and `test_replica_answers_no_extract_query_that_omits_a_partition` in `tests/cluster/test_faulty_senders.py`.
