# One `resume` committed twice and undid a later halt

**Finder.** Independent tests of operations and of recorded histories, by models.

**Symptom.** A `resume` that was paused after its commit logged a second entry after another operator's `halt`. A
concurrent `revoke-firm` committed and reported that it did not apply.

**Cause.** A run recognized its entry only while that was the last command, and otherwise signed again.

**Fix.** Replicas remember their last 1,024 commands in memory and answer the new `CommandQuery`. A run signs again
only when two of them say that another command took its number. Without such an answer it reports an unknown outcome.
Reporting that whenever a later command exists would have failed ordinary concurrent use. `hand-over`, which repeats
its command until the replicas follow, stops at another operator's later hand-over.

**Test.** `test_paused_resume_does_not_undo_a_later_halt`, `test_concurrent_revocations_report_their_own_entries`.
