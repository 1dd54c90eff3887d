# A lying replica lifted a firm's rate limit

**Found by.** A review of the design, by a model.

**Symptom.** In the simulator, a firm with a limit of 100 per second committed all 640 that a liar forwarded.

**Cause.** A replica had to hold every resend that a peer forwarded, because that peer's censorship timer was running.
Refusing by its own bucket would let a firm overdraw one replica, and have another suspect it.

**Fix.** A replica forwards and times at most 64/63 of the limit, and accepts 64/62 from each peer with a larger burst. Only a
liar's resends are therefore refused. A resend that arrives beyond the firm's limit is held, but not forwarded until the debt is
repaid. In a full view, or a pair of correct replicas, the firm gains 3%.

A lying member of a pair still gave the firm a second limit, because the non-member does not see what it forwards. The correct
member sees both, so it now defers the non-member's resends while the firm's bucket is overdrawn. That causes no view change: a
non-member suspects nobody, and the deferral ends when it becomes a member.

**Tests.** `OrdersThatALiarForwardsAreLimited`, `PrepaidOrdersCauseNoViewChange` and
`LyingMemberOfAPairAddsNothingToALimit` in `tests/simulation/scenarios/rate_limit_test.cpp`.
