# A liar kept a quiet firm at a median of 0.8 s

**Found by.** An independent test of the core, by a model.

**Symptom.** The leader delayed two of every three orders by just under the client's growing resend timeout. The client never signed.

**Cause.** A notice to sign needed three late samples in a row. And a client that got one signed only from its next order or
acknowledgment on.

**Fix.** A late sample adds 2 to a score, and a prompt one subtracts 1. That alone would leave one order in three at 0.8 s, so a
[scan](bug-liar-delays-busy-firm.md) also finds any single long wait. A client signs its outstanding orders at the notice.

**Tests.** `LatencyBound.PromptOrdersDoNotHideAQuietFirmsDelays` with the behaviors `delay-most-orders-of-firm` and
`delay-few-orders-of-firm`, and `LatencyBound.ShortDelaysOfMostOrdersMakeAFirmSign`.
