# A logout suppressed the notice of a halt

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Orders before a Logout Request were discarded without a Debug packet.

**Cause.** The notice waited for the next timer, and a close dropped it.

**Fix.** It also precedes the close and End of Session.

**Tests.** `test_halt_notice_precedes_a_logout`.
