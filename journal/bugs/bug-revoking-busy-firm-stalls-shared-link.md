# Revoking a busy firm stopped the other firms of a shared link

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A firm had eight full windows in flight at `revoke-firm`. Another firm's commit took 3 to 5 s.

**Cause.** Besides the [refused attachments](bug-revoked-user-logins-stall-gateway.md), each order of a revoked or superseded
session paused the link for 0.37 ms.

**Fix.** A slot has an allowance of about two windows for the records of a link that has lost it. They are still dropped and counted.

**Cost.** A faulty firm can waste another 0.1% of its lane's time.

**Test.** `LaneStageTest.OrdersInFlightOfLostSlotsDoNotPauseTheLink`.
