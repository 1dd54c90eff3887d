# Readers did not report an unknown partition count

- **Found by:** An independent test of markets, by a model (reproduction `readers_omit_added_partition_without_report`).
- **Symptom:** With an older directory and two replicas down, `verify --archive`, `tail --stream` and `market-data` omitted a partition silently.
- **Cause:** A failed query was logged only at the debug level, and an archive's entries were not searched.
- **Fix:** They search an archive for the addition, on all cores and without hashing, and warn if neither the files nor two replicas give the count.
- **Tests:** `test_an_archive_shows_a_partition_that_the_directory_lacks` in `tests/cluster/test_market_completeness.py`.
