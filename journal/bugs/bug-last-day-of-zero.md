# A last day of 0 refused only unsigned orders

**Found by.** A review of the fixes, by a model.

**Symptom.** By reading: after `set_last_day(session, 0)` the session reported a halt, but its signed resends could commit.

**Cause.** A resend encodes "no last day" as 0. In a `SessionDay`, 0 is a day that has closed.

**Fix.** Days start at 1, so the call throws `InputError`.

**Test.** `ClientTest.RefusesALastDayOfZero`.
