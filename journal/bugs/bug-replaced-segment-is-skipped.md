# Readers lost messages while the engines stored a recomputed segment

- **Found by:** `UntrimmedLogTest.TheSegmentAfterAStoredSnapshotIsRecomputedFromATrimmedLog`, which failed once in 36 runs under load.
- **Symptom:** A stream ended with `kNotRetained`, although both engines had just recomputed its messages. A new stream would have read them.
- **Cause:** `EngineStore::add_segments()` removes the old segment's index, and publishes the new one only after the manifest's syncs.
  A read in between found no segment, and skipped its messages. Engines recompute at about the same time, so two could skip.
- **Fix:** A replacement sets `StoredOutput::awaits_index()`, as a fetched snapshot does, so that read is repeated.
- **Test:** `EngineStoreTest.ReadersAwaitASegmentThatIsBeingReplaced`. A delay of 300 ms in that sync reproduced the original failure.
