# A slow search made `export` time out on its signers

- **Found by:** The reproduction of [another bug](bug-interrupted-export-cannot-be-repeated.md), rerun by a model. No release had it.
- **Symptom:** On slow disks, `export` failed with "does not answer" for all replicas.
- **Cause:** Since it [connects to the signers first](bug-export-fails-while-log-is-trimmed.md), their timeout ran during the search.
- **Fix:** The timeout starts with the first query.
- **Test:** `ExportTest.SearchDoesNotCountTowardsTheSignersTimeout`.
