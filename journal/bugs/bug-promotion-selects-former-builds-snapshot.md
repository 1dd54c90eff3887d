# `promote` selected a snapshot of the former build

- **Found by:** An independent test of the operator's tools, by a model (reproduction `promote_selects_snapshot_of_former_build`).
- **Symptom:** A copy lacked one output file after an upgrade of the engines. `promote` took the earlier snapshot without a warning, and all engines failed in the replay.
- **Cause:** The fallback that recomputes missing output did not apply the standby's rule for the lowest usable snapshot.
- **Fix:** Both use `find_min_snapshot_index()`. The successor starts from the newest snapshot, and warns of the missing output. If only a former build's snapshot is intact, it warns of that.
- **Test:** `test_no_fallback_replays_the_entries_of_a_former_build` in `tests/cluster/test_incomplete_copy.py`.
