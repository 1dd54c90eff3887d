# A raised checkpoint interval hid a lost journal

- **Found by:** a review of the code, by a model.
- **Symptom:** The replica never fetched its lost certificates.
- **Cause:** It detected a loss only by comparing their count with the log's size divided by the current interval.
- **Fix:** The comparison is gone. After each start a replica reads its peers' certificates of the retained log, at most
  1,280 per second from each, and verifies only those that it lacks.
- **Test:** `CheckpointerTest.LostCertificatesAreRefetchedAfterTheIntervalWasRaised` and
  `CheckpointerTest.LostOlderCertificatesAreRefetchedAfterTheIntervalWasRaised`.
