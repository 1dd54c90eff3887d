# A start discarded the only valid copy of a segment as redundant

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After the documented restore of a damaged segment, `recover` still offered only `--truncate-at-damage`.
- **Cause:** The start chose among overlapping files by their first and last blocks.
- **Fix:** Before it excludes a file, it checks the selected files that this one overlaps, and rebuilds a damaged one
  from the valid blocks of all of them. If that fails, the suffix is `.partial`.
- **Test:** `test_a_restored_copy_repairs_the_live_segment` in `tests/cluster/test_archive_chain.py`.
