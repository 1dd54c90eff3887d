# An output reader beside a replica could not reach two engines

- **Found by:** an independent test of the clients, by a model (reproduction `output_reader_fails_beside_replica`).
- **Symptom:** With `subscriber_transport = "shm"` on a network cluster, `tail --output` timed out.
- **Cause:** It used shared memory for all three engines.
- **Fix:** It selects its transport as a quorum subscriber does.
- **Test:** `test_output_reader_follows_the_transport_settings_of_its_host`.
