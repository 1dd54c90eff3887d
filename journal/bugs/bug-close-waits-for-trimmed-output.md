# A replica waited for output that every engine had deleted

**Found by.** An independent test of the tools, by a model (reproduction `tools_close_waits_for_trimmed_output`).

**Symptom.** It archived neither the retained output nor the snapshot of the close.

**Cause.** Only the trimmed index of its own engine excused a missing predecessor.

**Fix.** It continues once its engine has all that it can obtain, and reports the gap. See [the decision](../archive-coverage.md).

**Tests.** `test_output_that_was_deleted_before_the_archive_existed_is_reported`.
