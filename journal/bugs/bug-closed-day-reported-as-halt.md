# The gateway reported a closed day as a halt

**Found by.** A review of the fixes, by a model.

**Symptom.** At a `close-day` without a halt, a user got `trading is halted: orders are discarded until it resumes`.

**Cause.** The replicas report the end of a session's last day as a halt, possibly before the engines report the day's end.

**Fix.** The notice names both causes, because the gateway cannot distinguish them, and promises no resume.

**Test.** `test_notice_of_a_closed_day_does_not_promise_a_resume`.
