# A peer without an offer made `wait-healthy` pass before a fetch

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A wiped engine reported `running` without its output. Wiping the next engine lost the last correct copy.

**Cause.** The fetcher and the repairer reported `lagging` only if both peers had sent an `OutputOffer`. A faulty peer could claim
that exception for 0.3.0, and a correct peer of 0.3.0 had the same effect.

**Fix.** Beside a reachable peer without an offer, the engine asks the other peer at once. It is `lagging` until that peer's pass has ended
without a timeout or an error, and that peer has answered for each damaged block. Output that needs the copy of a peer of 0.3.0 blocks no upgrade.

**Tests.** `FaultyOutputPeerTest.AnOmittedOfferHidesNoFetch` and `AnOmittedOfferBlocksNoUpgrade`.
