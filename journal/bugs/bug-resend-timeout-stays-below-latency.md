# The resend timeout stayed below the commit latency

**Found by.** A model that read `ResendPolicy`. Reproduced on `ec1e2878`.

**Symptom.** A client sent one order at a time through a delaying proxy. After its round trip rose from under 1 ms to 16, 30 or 60 ms, it resent each order with a signature:
60, 80 and 81 resends for 80 orders. The latency did not rise beyond the path's. With 30 ms from the start, it resent none.

**Cause.** A sample counts from the last resend, so that a liar cannot raise the timeout. If the original was only slow, that sample is too small, and the timeout settles at two thirds of the latency.
A client cannot tell these two cases apart from its commits.

**Fix.** After seven such samples in a row, one round trip gets twice the timeout. A slow original then commits first, and its true sample raises the timeout. A commit within an eighth of the minimum timeout after the resend restarts the count, so a liar
that only ignores unsigned orders gains nothing. Without that condition, a scenario with such a liar missed its deadline for the replacement. A latency up to an eighth above the minimum timeout still makes the firm sign.

**A wrong guess.** [Excluding the resend from the first sample](bug-slow-open-prolongs-censorship.md) should let one stalled first order start this too. A model of the estimator did so for 6 to 20% of
the stall lengths, at 12 to 50 ms. Four stalls on a cluster with 30 ms did not.

**Options, not built.** A floor from the lowest latency of any order keeps a liar's delay forever if it censors from the start. A floor from the round trip of queries misses a delay between the replicas.

**Test.** `SaturatedNetwork.QuietFirmStopsSigningAfterItsRoundTripHasRisen`. Before the fix it signed all 40 orders at 16 and at 30 ms.
