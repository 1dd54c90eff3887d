# Root could not create a directory without `RENAME_NOREPLACE`

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** `init`, `standby` and `recover --export` failed with `Invalid argument` in another user's directory on a
  FUSE file system. NFS lacks the flag too. A kill left `directory-N.tmp` behind.
- **Cause:** A regression of [the fix of a new directory's owner](bug-new-directory-passes-root-as-owner.md).
- **Fix:** A plain `rename`. Its temporary name depends only on the target, so `mkdir` excludes root's other processes,
  and a repeated command takes a killed one's directory over after 2 s. A repeat also corrects the owner of an empty
  file that a kill left to root.
- **Test:** `test_new_directories_need_no_flags_of_renameat2` in `tests/cluster/test_file_ownership.py`, and
  `FileOwnerTest.RepeatedCreationCompletesAKilledOne`.
