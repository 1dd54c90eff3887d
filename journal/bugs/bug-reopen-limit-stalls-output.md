# The limit on reopened streams stalled the output

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A reader with many streams got no output for 17 s, and reported no stall.

**Cause.** After a burst of 4,096, it reopened 200 streams per second at an engine, even if the output waited
for that engine.

**Fix.** The limit applies only while two engines are running and have been asked for every stream.

**Tests.** `ReopenQueueTest.TheRateDoesNotDelayARequiredEngine`.
