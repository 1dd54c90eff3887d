# A read outage during an export or import was copied as zeros

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** `recover --export` exited with 0 while the only survivor's tables were unreadable, and the recovery kept
  0 of 3,002 entries. `recover --import` replaced a host's valid segment by zeros, and exited with 0.
- **Cause:** A copy writes [zeros for unreadable pages](bug-unreadable-sector-blocks-start.md), which turned a passing
  error into permanent damage.
- **Fix:** A failed page counts as damage only while another page of its file is readable. Otherwise the copy fails,
  unless `recover` can still read the original. An import that overwrites a redundant log fails after any read error,
  and can be repeated.
- **Test:** `test_read_outage_fails_a_copy_for_a_recovery`.
