# A start during a transient read error destroyed valid entries

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** `recover` later lacked entries whose sectors had become readable again.
- **Cause:** The start saved a copy with zeros and cut the original. Without a later readable block it saved nothing.
- **Fix:** The original is saved and the copy is continued, after any read error beyond the valid prefix. Retention no
  longer takes an unreadable segment from before an installation for an empty one. A standby keeps its original too. With
  `segments` on another volume, the saved directory has a symbolic link to the original.
- **Test:** `test_start_during_a_read_error_keeps_the_unread_entries` and
  `test_standby_start_during_a_read_error_keeps_the_unread_entries` in `tests/cluster/test_recovery_files.py`.
