# A firm's TLS flood stalled its lane

**Found by.** An independent test of links, by a model.

**Symptom.** Segments for a slot that the reader did not wait on, over 64 links, caused view changes that
blamed the leader. No counter named the firm.

**Cause.** Every limit applied to ring reads, but system calls and decryption come before them.

**Fix.** `link/input_budget.h` applies to every link. Each socket event, TLS record and authentic packet costs
credit, and each valid record earns some. What the credit does not cover is charged to the peer's identity,
and beyond its share the link leaves the poller's input set. So the rule also covers empty segments, key
updates, probes and wake-ups, and needs no list of them. A link with credit is never paused for its firm's
other links, and `FirmLimits` likewise keeps a separate limit for links of several firms. Pauses count as
`rate_limited`, and repeated stream positions as `malformed`. A sender can still waste up to 8 us and 5 ns per
byte for each valid record.

**Tests.** `TcpLinkTest.SegmentsWithoutRecordsTakeABoundedShareOfTheThread`, `TcpLinkTest.PausedInputResumes`
and `FirmLimitsTest.WasteOfOneFirmDoesNotPauseItsSharedLinks`.
