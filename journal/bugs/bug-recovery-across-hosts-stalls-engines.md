# Engines stalled after a recovery across hosts

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** Two engines stayed at their snapshot.
- **Cause:** The excerpt ignored `retain-from-index`.
- **Fix:** It starts at or before that index, so it grows by the log since the engine's snapshot.
- **Tests:** `test_excerpt_has_the_entries_that_the_engine_needs`.
