# An archive passed although its end was unknown

- **Symptom:** `verify PATH` printed `verified` and exited with 0 after the last segments and their parts of the manifest had
  been deleted. `tail --archive` without `DIR` printed entries that a later recovery had replaced, and said nothing.
- **Cause:** Both took the newest part of the manifest for the last one. No append-only set of files can show that.
- **Fix:** `verify` lists what it cannot know. An archive that ends within a trading day fails unless its replica's record
  confirms the end, or `--partial` is given. Without `DIR`, both commands always say that void entries are unknown.
- **Rejected:** Refusing `tail --archive` without `DIR`. An auditor may have only the archive. Limiting it to entries
  before a close proves nothing either, because a recovery after the loss of two disks can replace those too.
- **Test:** `test_verify_does_not_pass_an_archive_whose_end_is_unknown` and
  `test_readers_without_a_cluster_do_not_claim_that_entries_are_valid` in `tests/cluster/test_archive_chain.py`.
