# A lagging checkpointer stopped retention

- **Found by:** An independent test, by a model: a repeatedly paused replica kept 0.7 to 1.1 GB against a retention of 4 MiB.
- **Symptom:** With a checkpoint interval of 512 KiB and 24 MB/s on busy cores, such a replica's `certified_index` stood still for over 30 s, also after the last pause. Its segments grew to 828 MiB.
- **Cause:** Each pass of a checkpointer that lags sent 8 new and 16 repeated votes to each peer, and read 8 replies. The queue filled with repeats, so the stored tables got no certificate, and nothing could be trimmed.
- **Fix:** A pass reads up to 256 messages of each peer. The budget of 64 signatures per 50 ms still bounds a liar.
- **Result:** In the same three runs the certificates follow the newest table. The replica still keeps what its checkpointer has not reached, up to 480 MiB on those saturated cores.
- **Test:** `MaintenanceStageTest.OnePassReadsTheRepliesToAllVotesOfThePreviousOne`.
