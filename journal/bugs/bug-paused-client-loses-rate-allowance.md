# A paused client with a rate limit got back pressure for half of its pause

**Found by.** An independent test of the [rate limit's fix](bug-rate-limit-delays-correct-client.md), by a model. No release had it.

**Symptom.** After a pause of 12 s with one uncommitted order, `submit()` accepted nothing for 5.8 s.

**Cause.** The pacer took the whole pause for a wait at the replicas' limit.

**Fix.** A wait counts only up to its scheduled backoff, and the end of a halt or outage cancels what is left of its cost.

**Tests.** `RateLimit.WaitDuringAHaltOrPauseCostsNoAllowance`.
