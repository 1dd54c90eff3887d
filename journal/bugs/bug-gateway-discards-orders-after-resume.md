# The gateway discarded orders that followed a resume

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** 61 of 600 orders that were sent after `resume` had returned were discarded. A gateway that was paused over
the resume discarded more.

**Cause.** It discarded an order on the session's last report, while the report of the resume was unread.

**Fix.** The order waits until two replicas answer a query, sent after its arrival, with a halt. One query covers all
input that had arrived.
The client library also reads a halted session's links in every pass, instead of every 4 to 12 ms.

**Cost.** A round trip per discarded burst. An order that arrives within that time before a resume commits after it.

**Tests.** `test_order_after_a_resume_is_not_discarded` and `ClientTest.OnePollReadsAResume`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
