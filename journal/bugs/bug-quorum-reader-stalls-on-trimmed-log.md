# Quorum readers did not start with one replica down

- **Found by:** Independent tests of recovery and of clients, by models.
- **Symptom:** `export`, `tail --quorum` and a new standby got no entry of a trimmed log.
- **Cause:** They waited at a first index that only one running replica had.
- **Fix:** Before its first entry, a reader gets `IndexNotRetainedError` if one replica has trimmed the index and
  another is unreachable.
- **Test:** `test_quorum_readers_start_on_a_trimmed_log_with_one_replica_down` in `tests/cluster/test_archive_chain.py`.
