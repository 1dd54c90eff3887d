# A lying engine shifted a publisher's sequences

- **Found by:** an independent test of the connectors, by a model (reproduction
  `connectors_lying_engine_shifts_feed_sequences`).
- **Symptom:** Beside an engine that had missed a close and a liar that repeated its day, 13 of 15 publishers sent the
  day's messages under sequences about 3,800 too low.
- **Cause:** The publisher skipped the messages that its history could not hold, counted from the reported day's start,
  and so skipped the start of the true day.
- **Fix:** The first message after a skip must be of the reported day. Otherwise the publisher reads again without
  skipping, or exits if that day is no longer retained. It cannot check if the engines retain no message at all.
- **Test:** `PublisherTest.OutdatedReportOfTheDayShiftsNoSequence`.
