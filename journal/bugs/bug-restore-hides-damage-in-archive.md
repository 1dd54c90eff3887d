# `restore` hid damage in the archive

**Found by.** An independent test of storage, by a model (reproduction `restore_hides_damage_in_archive`).

**Symptom.** It restored 1,028 of 10,003 entries into an empty `data`, and exited with 0.

**Cause.** The search for the archive's end swallowed every error, and only gaps below that end were reported.

**Fix.** It reports the indexes after that end with the cause, and exits with 1, unless those entries are void.

**Tests.** `test_restore_names_what_a_damaged_archive_lacks` in `test_restore_after_loss.py`.
