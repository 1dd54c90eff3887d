# A quorum subscriber hung although two replicas had its entries

- **Found by:** an independent test of the clients, by a model (reproduction `quorum_subscriber_hangs_after_backfill`).
- **Symptom:** If one replica failed while another backfilled, it delivered nothing more and threw nothing.
- **Cause:** A source that had reported a trimmed index was asked again only after the subscriber had advanced.
- **Fix:** `LogSource` repeats that subscription every second, and valid data clears the failure.
- **Test:** `QuorumSubscriberTest.ReplicaThatGetsItsEntriesBackIsAskedAgain`.
