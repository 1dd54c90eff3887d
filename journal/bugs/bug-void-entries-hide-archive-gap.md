# Void entries hid a gap in an archive

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** `tail --archive --since` omitted 1,800 of 2,510 orders and succeeded, and `export --archive` signed that
  extract.
- **Cause:** Void entries had the gap's indexes and older timestamps, so the search passed over them. The chain was
  checked only from its result on.
- **Fix:** The entry before the result, which is the evidence that nothing earlier is in the range, must be valid and be
  continued by the result. A void batch can start at the same index, so the timestamps must match too.
- **Test:** `test_void_entries_do_not_hide_a_gap_from_a_search` in `tests/cluster/test_archive_chain.py`.
