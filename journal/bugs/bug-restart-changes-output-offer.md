# After a day without output, a wiped engine replayed the whole log

**Found by.** An independent test of the fixes, by a model.

**Symptom.** It restored no snapshot, although both peers stored the same segments.

**Cause.** A regression of [the check for gaps](bug-offer-hides-gap-of-new-firms.md), which ran only after a restore or a fetch.
So a restarted peer offered less than the other.

**Fix.** It runs after each change of the stored segments.

**Tests.** `OutputHistoryTest.ARestartDoesNotChangeTheOffer`.
