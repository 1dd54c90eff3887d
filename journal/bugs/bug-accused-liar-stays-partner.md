# A liar stayed in the view although a follower kept accusing it

- **Found by:** `LatencyBound.MemberThatIgnoresUnsignedOrdersIsReplacedOnAHostThatWithholdsCycles`, whose seed began to fail after an unrelated change. It failed for 5 of 20 other seeds, and for 7 before that work.
- **Cause:** The third replica suspects nobody, and chose the peer whose pair had failed least recently. If a pause had once excluded the accuser, that was the liar. The accuser was readmitted within 10 ms, before the pair with the liar could fail, so the same choice repeated for up to 2.2 s.
- **Fix:** A member of a full view that leaves only because of one peer's offer records a failure of the other peer. The liar is then replaced within 0.7 s for all 21 seeds.
- **Cost:** A readmitted liar's accusation is followed too, whatever its record. That pair still fails if the liar misbehaves in it, and the probation bounds how often.
- **Test:** `LatencyBound.EarlierExclusionOfAnAccuserDoesNotProtectALiar`.
- **Review:** An independent test, by a model, found no refusal in about 25 combinations of the adversary's behaviors and ten partial partitions. No behavior times an accusation to exploit the cost above.
