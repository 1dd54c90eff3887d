# `tail --archive` printed void entries and void output

- **Found by:** An independent test of storage, by a model.
- **Symptom:** After a recovery that the archive's replica had not yet seen, `tail --archive` without `DIR` printed void entries, warned and exited with 0.
  `tail --archive --output` and `--stream` printed the messages of void entries without a warning, even with `DIR`.
- **Cause:** Only `cluster.toml` names every recovery. The first command did not require it, and the others did not read it.
- **Fix:** All three require `DIR` or an explicit option, and stored output is checked against the cluster's name and first void index.
  `recover` cannot mark the archives instead: it runs on one host, and a copy of an archive may be anywhere.
- **Test:** `test_readers_without_a_cluster_do_not_claim_that_entries_are_valid` in `tests/cluster/test_archive_chain.py`, and
  `test_tail_prints_no_stored_output_of_void_entries` in `tests/cluster/test_stored_output.py`.
