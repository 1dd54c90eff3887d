# `promote` and the readers ignored a copy's missing segment

- **Found by:** An independent test of the operator's tools, by a model (reproduction `promote_ignores_missing_segment`).
- **Symptom:** `verify` failed for a copy without its last segment, but `promote` and `init` continued with 2,028 of 2,500 orders, and `export` signed `ends_with_log`. A missing first segment had no message.
- **Cause:** `Archive::find_listed_range()` read only the files that a manifest lists. That of a copy states only a range, which `verify` alone compared.
- **Fix:** That function includes the range, so every reader and `restore` see it. A successor refuses a missing start or end, until the operator removes the manifest.
- **Test:** `test_missing_segment_of_a_copy_is_refused` in `tests/cluster/test_incomplete_copy.py`.
