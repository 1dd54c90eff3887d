# A liar kept every firm at a latency of 0.9 s

**Found by.** An independent test of the core, by a model.

**Symptom.** A pair's leader reported a wrong clock to the non-member only, delayed all orders, and was never replaced.

**Cause.** The non-member reported that it did not keep up if any peer's clock differed. It was then no replacement, so the
correct member ignored its delay scores.

**Fix.** Each member compares the non-member's clock with its own, for a replacement and for a readmission. A readmission needs
both members, so it still needs both clocks.

**Not fixable.** This liar also signs no full view. A full view needs every replica's signature and vote, so any liar can
prevent one. Leaving such a partner would not restore it, and a lying non-member could use that rule to split the correct pair.

**Tests.** `LatencyBound.LiarsClockDoesNotDisqualifyItsReplacement` with the behavior `skew-clock-in-pair`, and
`MembershipRules.ReplicaWithAWrongClockReplacesNoSlowMember`.
