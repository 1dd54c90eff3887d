# Output of 0.3.0 was signed at 3 MB/s

**Found by.** A test of engine faults at the default sizes, by a model.

**Symptom.** A segment of 1.19 GB without `.digests` got its votes after 387 s. Until then, two wiped engines could not have fetched it.

**Cause.** Only the scrubber computes missing digests, and it read one block per tick of 10 ms.

**Fix.** It takes such segments first, and reads them in batches of 2 ms, still within a tenth of its thread's time. That segment then had its digests after 24 s and its
votes after 31 s (one run, on a busy host, just after it was written). Cost: those reads, once after the upgrade.

**Left open in 0.3.** `wait-healthy` does not wait for these votes: 16 GiB take minutes, and a step of a rolling upgrade has a timeout of 30 s.
`OutputVotesTest.TwoWipedEnginesFetchUnsignedOutput` shows the consequence.

**Tests.** `OutputRepairerTest.TheScrubberComputesMissingDigestsFirstAndInBatches`.

**Fixed in 0.4.** `ImportTest.OutputIsCertifiedBeforeTheEnginesAreHealthy` shows it.
