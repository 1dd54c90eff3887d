# Three faulty firms of seven changed the view

**Found by.** The simulator, with seed 97695 of commit `2625519`. With three faulty clients among seven restored to the `faulty-clients`
profile, 15 of its 39,814 seeds up to 800,000 failed.

**Symptom.** A replica left the view because "most firms' orders wait" for a correct member.

**Cause.** A delay score weighs the firms by their samples. A firm that sends nothing for one failure timeout has none, so two faulty firms
that skipped a member were all that the lane measured.

**Fix.** `FirmSamples` counts firms. A score at its limit is not reported if fewer than eight firms are late, and they are at most half of those
sampled in the last 100 ms. The lane then samples the other firms' pending orders, because a firm that waits sends no new one.
All 49,833 seeds of that profile up to a million pass.

**Cost.** A liar that delays the few busy firms of a lane, within 100 ms of the other firms' last orders, now targets a minority: those firms sign,
and it is replaced later or not at all.

**Two later fixes.** Seed 75413 of `f097348b` had two faulty firms in a lane whose two correct firms had only opened their sessions, which was no sample. An open now
counts as activity. And eight late firms outweighed any number of quiet ones. Each firm that is prompt after the score has left 0 now requires eight more.

**Not fixable.** If a lane's other firms send nothing for one timeout, eight faulty firms [look like a slow member](../liveness-limits.md#firms-together-can-change-the-view-k45).

**Tests.** `LatencyBound.BusyMinorityOfFirmsCausesNoViewChange`, and the profile. `IdleFirmsDoNotProtectASlowMember` and
`MemberThatDelaysManyFirmsIsReplacedWithinTheTimeout` bound the cost. `EightBusyFirmsOfALaneCauseNoViewChange` and `MinorityOfNewSessionsCausesNoViewChange` test the later fixes.
