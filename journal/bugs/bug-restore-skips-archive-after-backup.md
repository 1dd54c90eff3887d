# `restore` silently added nothing to a backup

**Found by.** An independent test of the operator's tools, by a model (reproduction `tools_restore_skips_archive_after_backup`).

**Symptom.** It exited with 0 and 103 of 3,106 archived entries. `recover` then proposed to make an archived day void.

**Cause.** A backup from a clean stop looks intact, and an intact replica takes no entry beyond its log.

**Fix.** `restore` names those indexes and the file to remove, and exits with 1. It does not remove the file itself: a replica that merely
lags behind a standby's copy would lose its votes.

**Tests.** `test_restore_names_the_entries_that_follow_a_backup` in `test_restore_after_loss.py`.
