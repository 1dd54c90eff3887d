# An engine's offer hid a gap that held only the first messages of firms

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A wiped engine skipped entries whose output only one peer had, and streams ended as `kNotRetained`.

**Cause.** The offer ended only at a gap between two stored blocks of one firm.

**Fix.** If a firm lacks its first messages, each range of entries without a segment below its first stored block ends the offer.

**Tests.** `OutputHistoryTest.AGapWithOnlyTheFirstMessagesOfAFirmEndsTheOffer`.
