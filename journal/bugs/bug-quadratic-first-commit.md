# A returning replica hung in its first commit

- **Found by:** An independent test of the core, by a model (reproduction `returning_replica_hangs_in_first_commit`).
- **Symptom:** As the only partner, a replica that had missed 120,000 batches spun for over 45 s.
- **Cause:** For each fetched batch, the commit walked from the lanes' tip to that batch.
- **Fix:** `BatchTree::extends()` does not walk if the ancestor's level has one node. That covers all of its callers.
- **Test:** `LedgerTest.AncestryOfEachBatchOfALongLogTakesLinearTime`.
