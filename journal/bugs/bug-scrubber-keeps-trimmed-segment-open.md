# On a nearly full volume, a catch-up advanced once every 10 s

- **Found by:** An independent regression test, by a model (reproduction `full_disk_stalls_catch_up`).
- **Symptom:** A replica whose volume had only a few segments of room above its reserve stored 2 MB, waited 10 s, and so never returned under load.
- **Cause:** The scrubber kept the last segment of a pass open for the 10 s until its next pass. Retention removed that file, but its space stayed in use.
- **Fix:** The scrubber closes the file at the end of a pass.
- **Test:** `ScrubberTest.NoSegmentStaysOpenBetweenPasses`.
