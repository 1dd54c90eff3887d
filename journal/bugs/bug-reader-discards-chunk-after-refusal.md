# A reader discarded output after a refusal

**Found by.** An independent test of connectors, by a model.

**Symptom.** A rarely polled stream stayed open and silent after an engine had first refused it.

**Cause.** The repeated request erased the chunks that answered the previous one, and the engine ignores a
repeated request.

**Fix.** Only a refusal or the loss of the link erases an engine's copy.

**Tests.** `test_rarely_polled_reader_resumes_after_a_refusal`.
