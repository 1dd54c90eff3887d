# `verify` passed an archive with a destroyed file

- **Found by:** An independent test of recovery, by a model. A test of the operator's tools found the cut between
  blocks.
- **Symptom:** An empty, zeroed or cut first or last file passed `verify --archive`.
- **Cause:** A file without a valid block counted as redundant, and nothing stated the expected length.
- **Fix:** Every file is checked against the last index in its name, and the last file against the replica's original. A
  missing last file still passes.
- **Test:** `test_a_destroyed_first_or_last_file_is_an_error` and
  `test_verify_fails_for_an_archive_that_is_cut_between_blocks` in `tests/cluster/test_archive_chain.py`.
