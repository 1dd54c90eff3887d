# A standby loads a void session table

- **Found by:** a review of the code, by a model.
- **Symptom:** It exits with "does not continue the log" if a recovery made void the `checkpoints` that were copied to it.
- **Cause:** `LogCopy::load_table` ignores the table's generation.
- **Fix:** None yet. The void tables and their journal entries must leave the copy, because `init --from-archive` reads them too.
- **Test:** `test_a_standby_ignores_void_checkpoints`, expected to fail.
