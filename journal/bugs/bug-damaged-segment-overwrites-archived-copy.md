# A damaged segment overwrote its valid archived copy

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** After a recovery and a flipped bit, one replica's archive lost a day.
- **Cause:** Every retained segment is archived again after a recovery, and damage did not change its name.
- **Fix:** The name of a damaged segment ends with `.damaged.segment`.
- **Test:** `Archiving.DamagedSegmentDoesNotReplaceItsValidCopy`.
