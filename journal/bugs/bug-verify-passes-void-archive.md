# `verify` confirmed a void or missing end of an archive

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** `verify DIR --archive` passed entries at which `tail` failed as void, and said nothing of a missing last
  file.
- **Cause:** It read neither the recoveries in `cluster.toml` nor what the replicas have archived.
- **Fix:** It applies the test for void entries that `tail` uses. Its verdict names the archived indexes after the last
  file. That is no failure, because an archive of one day has the same files.
- **Test:** `test_an_archive_yields_no_void_entry` and `test_verify_names_the_indexes_of_a_missing_last_file` in
  `tests/cluster/test_archive_chain.py`.
