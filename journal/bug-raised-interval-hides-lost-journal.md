# A raised checkpoint interval hid a lost journal

- **Found by:** a review of the code, by a model.
- **Symptom:** The replica never fetched its lost certificates.
- **Cause:** It detected a loss only by comparing their count with the log's size divided by the current interval.
- **Fix:** The repair also starts if the journal lacks the newest table's checkpoint. A raised interval can still hide the
  loss of older entries alone.
- **Test:** `CheckpointerTest.LostCertificatesAreRefetchedAfterTheIntervalWasRaised`.
