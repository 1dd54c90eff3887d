# Upgraded engines lagged for votes that they could not store

**Found by.** An independent test of upgrades, by a model.

**Symptom.** With 3,500 output segments of 0.3.0, `wait-healthy` timed out in a rolling upgrade, because the upgraded engines were `lagging`.

**Cause.** A starting engine was `lagging` until it had requested each missing vote, one per 10 ms. No vote can be stored for a segment without `.digests`, which 0.3.0 did not write.

**Fix.** A start awaits only the votes of segments with digests, which includes all fetched ones. The others are requested in the background.

**Tests.** `OutputRepairerTest.AStartAwaitsOnlyTheVotesOfSegmentsWithDigests`.

**Reruns.** One took under 1 s per step. In another, on a busy host, engine 0 had 205 fewer segments after its restart, and was `lagging` for over 30 s after the next engine's upgrade.
It had probably skipped to its peers' snapshot and was trying to fetch that output; its log was not kept.
