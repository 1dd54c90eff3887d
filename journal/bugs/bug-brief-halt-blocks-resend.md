# A brief refusal left a signed resend unverified for good

- **Found by:** The simulator, at seed 9515 of `6bf65929`, the only failure in 100,000 seeds.
- **Symptom:** After a halt of 4 ms, one member of a pair ignored a session's resends. Its partner left each view for that, the third replica could not recover, and nothing committed.
- **Cause:** A verification that ended while the lane refused orders was dropped, because a refusal counts as resolving the resend. The resend stayed stored as requested. A periodic scan removes such resends, but the resume came first, and the stored resend then displaced each repeat.
- **Wrong guess:** That any brief halt shows it. A `halt` command discards the stored resends, so the refusal must begin otherwise, as when an engine stops answering halted orders during a halt.
- **Fix:** Whatever skips a resolved resend's verification also discards it.
- **Test:** `TradingDays.ResendWhoseVerificationEndsInABriefRefusalCommitsAfterTheResume`. It was not run on real processes.
