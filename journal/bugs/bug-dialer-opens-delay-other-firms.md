# The firm that dialed a gateway's engine links delayed other firms' logins

**Found by.** Two independent tests of [an earlier fix](bug-stream-opens-stall-gateway.md), by a model.

**Symptom.** A firm's readers used up its budget of stream opens while its users kept reconnecting at a new gateway. Another firm's first logins
there were rejected for over 30 s.

**Cause.** An engine charged each open to the firm that dialed the link, and then read only 10 opens per second, so other firms' opens waited behind
the abandoned ones. A link got its separate budget only after another firm's open, and a reader with two firms' keys could use up that budget too.

**Fix.** A valid signature is charged to its own firm, which has one budget on all links. Opens of a firm without budget wait in a queue per link and
firm, from which a close removes them, and the link is read meanwhile. Each queue gets one check per 100 ms. Invalid signatures are charged to the
dialer, and only they, or 512 queued opens, stop the reading of a link.

**Cost.** A firm whose readers use up its budget limits its own logins at every gateway to about 10 opens per second.

**Test.** `ReturnPathTest.AbandonedOpensOfAFirmWithoutBudgetDelayNoOtherFirm`.
