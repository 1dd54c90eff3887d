# An interrupted export could not be repeated

- **Found by:** An independent test of recovery, by a model.
- **Symptom:** Each repetition failed with "cannot read index".
- **Cause:** A replica answered with the abandoned scan's index, so the new scan showed no progress.
- **Fix:** The replica restarts the scan before it answers, and keeps its last signed answer for concurrent exports.
- **Test:** None in the suite. The reproduction needs a scan of over 10 s.
