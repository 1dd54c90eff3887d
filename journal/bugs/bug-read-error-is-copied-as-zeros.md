# A read outage during an export or import was copied as zeros

- **Found by:** two independent tests of the fixes, by a model.
- **Symptom:** `recover --export` exited with 0 while the only survivor's tables were unreadable, and the recovery kept
  0 of 3,002 entries. `recover --import` replaced a host's valid segment by zeros, or left a new host recovering, and
  exited with 0.
- **Cause:** A copy wrote zeros for unreadable pages, which turned a passing error into permanent damage.
- **Fix:** A failed page counts as damage only while its neighbors are readable. Otherwise the copy fails, unless the
  original stays in use. Requiring any readable page was not enough, because the page cache can supply one. An import
  fails after any read error, and can be repeated. A larger permanent defect now needs the operator.
- **Later:** One page that fails only during an export still counted as damage. The excerpt is now marked; see `archive-manifest.md`.
- **Test:** `test_read_outage_fails_a_copy_for_a_recovery`.
