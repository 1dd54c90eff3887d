# `firms` omitted every firm after a void addition

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** A firm that committed orders was not listed.
- **Cause:** `firms`, and the copy of the log's keys to a successor, stopped at the first unused id.
- **Fix:** Both continue after it.
- **Test:** `test_void_addition_is_repeated_with_its_id` in `tests/cluster/test_repeated_key_commands.py`.
