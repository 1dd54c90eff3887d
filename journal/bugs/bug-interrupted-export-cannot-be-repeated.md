# An interrupted export could not be repeated

- **Found by:** An independent test of recovery, by a model.
- **Symptom:** Each repetition failed with "cannot read index".
- **Cause:** A replica answered with the abandoned scan's index, so the new scan showed no progress.
- **Fix:** The replica restarts the scan before it answers, and keeps its last signed answer for concurrent exports.
- **Test:** `test_an_interrupted_export_can_be_repeated` in `tests/cluster/test_export.py`.
