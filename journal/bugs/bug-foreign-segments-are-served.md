# A replica served another cluster's segments

- **Found by:** An independent test of storage, by a model.
- **Symptom:** After the restore of the wrong archive, `tail` got 8,200 foreign orders.
- **Cause:** A start checked only the segments after the newest table.
- **Fix:** Every start checks the cluster of every segment before it renames any.
- **Test:** `test_a_replica_refuses_the_archive_of_another_cluster` in `tests/cluster/test_archive_chain.py`.
