# A standby loaded a void session table

- **Found by:** a review of the code, by a model.
- **Symptom:** It exited with "does not continue the log" if a recovery made void the `checkpoints` that were copied to
  it.
- **Cause:** `LogCopy::load_table` ignored the table's generation.
- **Fix:** A standby and `init --from-archive` rename void tables in their own directory to `*.void`, and remove their
  journal entries. After a disputed recovery they do so once the chain contradicts a table.
- **Test:** `test_a_standby_ignores_void_checkpoints` in `tests/cluster/test_archive_chain.py`.
