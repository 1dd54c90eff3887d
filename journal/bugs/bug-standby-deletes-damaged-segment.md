# A standby deleted a damaged segment

- **Found by:** An independent test of recovery, by a model.
- **Symptom:** After one flipped bit in a block without entries, a restart deleted the segment and reported
  `restorable`. Another test found `restorable` for a copy with a gap.
- **Cause:** The file was cut or removed before it had a replacement, and `restorable` needed only a table.
- **Fix:** The file stays under a unique name until it is copied again, and then as `.damaged`, which costs its space.
  `restorable` needs a table within a copy without gaps.
- **Test:** `test_a_standby_keeps_a_damaged_segment` in `tests/cluster/test_archive_chain.py`.
