# A start and `recover` failed with `segments` on another volume

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After damage, both failed with "Invalid cross-device link". No release had this bug. Moving a log aside
  failed for a mount point, and put the next log on the wrong volume for a link.
- **Cause:** Files were renamed from `segments` to `data`, or `segments` itself was.
- **Fix:** Detached segments are linked or copied before the originals are removed. A superseded log on a volume of its
  own stays there, in `segments/superseded-N`.
- **Test:** `test_segments_stay_on_their_own_volume` in `tests/cluster/test_recovery_files.py`.
