# A pause of the replicas logged disconnects for a client that kept polling

- **Found by:** An independent test of the core, by a model (reproduction `core_replica_pause_disconnects_polled_sessions`).
- **Symptom:** After a pause of 4 s, about 130 of 200 sessions with their own connections got a disconnect entry.
- **Cause:** Clients close a frozen replica's links after 3 s. The resumed replicas allowed 250 ms, and hundreds of handshakes take longer.
- **Fix:** A link that closes within 2 s of an own pause of at least 0.5 s has the whole disconnect timeout.
- **Cost:** A client that dies in that period gets its entry after the disconnect timeout.
- **Test:** `LinkLossTest.LinkThatClosesAfterAnOwnPauseHasTheWholeDisconnectTimeout`.
