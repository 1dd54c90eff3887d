# A slow open prolonged a liar's censorship

**Symptom.** In simulator seeds 24032 and 55702 an order took 168 and 229 ms beside a liar, where the bounds were 136 and 154 ms.

**Cause.** A session's open sets the first resend timeout, up to 200 ms if it waited through an outage. The first order's latency then corrects that. A censored first order waited for
that very timeout, so it confirmed it, and the estimate fell only by an eighth per order.

**Fix.** The first sample excludes the wait for a resend, like every later one. And a latency below half of the lowest so far starts the estimate again,
because the first order may have waited through the outage too. Each change by itself fixed one of the two seeds.
The first order itself still has a timeout of 200 ms, but does not wait for it: with the production timeouts, the replicas' delay reports make it sign after 32 ms, and a censored one commits after 54 ms.

**Test.** `CensoredFirstOrderDoesNotKeepTheTimeoutOfASlowOpen`, `FastOrderCorrectsTheTimeoutOfASlowOpenAndFirstOrder`, `ClientResponses.CensoredFirstOrderDoesNotWaitForTheTimeoutOfASlowOpen`, and both seeds.
