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

**Not fixed.** Eight busy firms in one lane can still outweigh more quiet ones, at the promised bounded rate. A count of 500 firms takes 125 ms, and a slow
member must be replaced within 1.5 timeouts.

**Tests.** `LatencyBound.BusyMinorityOfFirmsCausesNoViewChange`, and the profile. `IdleFirmsDoNotProtectASlowMember` and
`MemberThatDelaysManyFirmsIsReplacedWithinTheTimeout` bound the cost. `EightBusyFirmsOfALaneCauseNoViewChange` is expected to fail.
