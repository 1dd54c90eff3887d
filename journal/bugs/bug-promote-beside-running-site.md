# An unplanned `promote` forked a running site

- **Found by:** An independent review, by a model (reproduction `promote_beside_running_site_forks_log`).
- **Symptom:** Both sites acknowledged different orders at the same indexes.
- **Cause:** Only `--planned` contacted the old site.
- **Fix:** `promote` and `init --from-cluster` dial the old replicas, and refuse if one answers and the copy has no terminal halt. A first fix required two, and missed a site with one replica down and one moved (`promote_misses_site_with_moved_replica`).
- **Tests:** `test_a_running_site_is_not_continued_without_its_terminal_halt` in `tests/cluster/test_promotion_checks.py`.
