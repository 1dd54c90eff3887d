# An unreadable sector blocked a start, `recover` and `--export`

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** Each exited with "cannot copy file: Input/output error" for one sector of the newest segment. Such a
  sector also hid the valid blocks before it in its frame.
- **Cause:** The fix that keeps damaged segments copies them, and the copy failed at a media error. A segment reader
  discarded the whole failed read.
- **Fix:** Both read such a page as zeros, which the checksums then show as damage.
- **Test:** `test_unreadable_newest_segment_counts_as_damage` and `test_unreadable_sector_hides_no_earlier_block` in
  `tests/cluster/test_node_files.py`.
