# A lying replica lifted a firm's rate limit (partly fixed)

**Found by.** A review of the design, by a model.

**Symptom.** In the simulator, a firm with a limit of 100 per second committed all 640 that a liar forwarded.

**Cause.** A replica had to hold every resend that a peer forwarded, because that peer's censorship timer was running.
Refusing by its own bucket would let a firm overdraw one replica, and have another suspect it.

**Fix.** A replica forwards and times at most 64/63 of the limit, and accepts 64/62 from each peer with a larger burst. Only a
liar's resends are therefore refused. A resend that arrives beyond the firm's limit is held, but not forwarded until the debt is
repaid. In a full view, or a pair of correct replicas, the firm gains 3%.

**Open.** While the liar is a member of a pair, the firm gets one limit through it and one through the non-member, which does not
see the former. Charging commits there would also charge a catch-up, after which it would drop a correct firm's orders.

**Tests.** `OrdersThatALiarForwardsAreLimited`, `PrepaidOrdersCauseNoViewChange` and, expected to fail,
`LyingMemberOfAPairAddsNothingToALimit` in `tests/simulation/scenarios/rate_limit_test.cpp`.
