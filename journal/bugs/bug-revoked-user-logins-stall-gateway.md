# A revoked firm's logins stopped a gateway's other firms

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Eight users of a revoked firm logged in again every 0.1 s. Another firm's orders took up to 21 s, and its live
session got a disconnect entry.

**Cause.** Each login sent a signed `Attach` on the shared link. A replica charged the failed verification by pausing that link for 100 ms.

**Fix.** A replica refuses a revoked firm's `Attach` without a verification.

**Test.** `LaneStageTest.RefusesEachAttachOfARevokedFirmWithoutPausingTheLink`.
