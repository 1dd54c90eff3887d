# A second close cut the repeats of an End of Session

- **Found by:** a review of the code, by a model.
- **Symptom:** After two closes within 10 s, the publisher sent the first End of Session only once or a few times,
  instead of 16.
- **Cause:** It kept only the latest one.
- **Fix:** It keeps each until its repeats are sent.
- **Test:** `PublisherTest.SecondCloseDoesNotCutTheRepeatsOfTheFirstEnd`.
