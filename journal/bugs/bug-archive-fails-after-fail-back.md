# After a fail-back, `verify --archive` failed for every archive

- **Found by:** An independent test of the operator's tools, by a model (reproduction `archive_fails_verification_after_fail_back`).
- **Symptom:** All three archives of the first site lacked the snapshot of a close at the second site, and failed on every later day.
- **Cause:** Only the generations before the archive's first manifest part were exempt. A promotion hands over the log, but only the newest snapshots.
- **Fix:** Each generation in which the archive has no part is exempt. A recovery writes a part to each archive, so it exempts nothing. A reader of the output still fails at a gap there.
- **Test:** `test_archive_needs_no_snapshot_of_another_sites_close` in `tests/cluster/test_fail_back_archive.py`.
