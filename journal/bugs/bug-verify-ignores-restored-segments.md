# `verify` ignored restored segments until a start

- **Found by:** A review of the changed tests, by a model.
- **Symptom:** It reported damage for an archive in a replica's directory, which passed with 0.3.0.
- **Cause:** It listed only ordinary names, and every archived segment now has a long one.
- **Fix:** It selects the files by their chain, as a start does.
  The first version kept void entries, which `test_a_restored_replica_serves_no_void_entry` now checks.
- **Test:** `test_archives_are_read_and_verified_offline` in `tests/cluster/test_tail_filters.py`.
