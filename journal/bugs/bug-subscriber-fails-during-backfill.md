# A backfilling replica reported entries as trimmed

- **Found by:** an independent test of the clients, by a model (reproduction `subscriber_fails_during_backfill`).
- **Symptom:** Without retention, a subscriber of a replica that returned with an empty disk got
  `IndexNotRetainedError`. `tail` without `--from` started late and exited with 0.
- **Cause:** The replica reported every index before its log's start as trimmed, including those that it was about to
  fetch.
- **Fix:** `ReplicaStorage::find_start_after_trim()` reports a trim only if no backfill may lower the start. Until then
  a stream gets heartbeats, and an extract's scan waits. An engine still gets the error, on which it reads the peers.
- **Test:** `test_subscriber_waits_for_entries_that_its_replica_has_yet_to_fetch`.
