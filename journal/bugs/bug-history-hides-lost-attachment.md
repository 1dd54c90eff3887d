# A closing session never attached again

**Found by.** The simulator, with seed 63223 of commit `81dd2fc`.

**Symptom.** After a suspension and its end, a session's four orders never got an outcome.

**Cause.** Its predecessors' `Detach` messages and reports of the suspension arrived late. The session then queried its history at each timeout.
The old acknowledgments in it reset the count of unanswered timeouts, after three of which a session attaches again.

**Fix.** A history leaves that count unchanged, because a replica sends it without an attachment.

**Test.** `Admission.HistoryDoesNotHideALostAttachment`.
