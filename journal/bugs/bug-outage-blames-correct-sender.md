# An outage got correct senders counted as forgers

**Found by.** An independent test of links, by a model.

**Symptom.** After a host received nothing for 1 s, it counted `stale` slots against correct firms and
replicas.

**Cause.** A sender that is a lap behind skips slots. A reader that overtook the lap after the skip found an
older lap in its next slot, and took it for the sender's.

**Fix.** An old or unwritten word proves a fault only at a position whose slot was delivered, and is otherwise
`torn`. A network link knows those positions exactly, so a forged slot directly after a skip is still counted.
An RDMA reader cannot see a skip, so it counts no `stale` for one lap after an overrun.

**Tests.** `LinkTest.SkippedLapsProveNoFaultButALaterStaleSlotDoes`.
