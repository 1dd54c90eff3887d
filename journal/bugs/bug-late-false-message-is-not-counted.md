# A false message was counted only if it arrived early

**Found by.** The documentation listed it as a limit.

**Symptom.** An engine that answered last could lie without being counted.

**Cause.** The reader discarded copies of delivered messages unread.

**Fix.** It keeps up to 64 KiB of delivered messages for an engine that has yet to send them, and compares.
Some bound must remain, because a liar can delay without limit. Cost: one more copy and comparison per
message.

**Tests.** `OutputStreamTest.CountsAFalseCopyOfADeliveredMessage`.
