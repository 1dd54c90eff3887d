# The pending orders of an expired resend committed in the next day

**Found by.** A model, in a review of every use of `last_day`. Shown in the simulator only.

**Symptom.** Two replicas verified a resend before the close of its last day, and committed its order after it.

**Cause.** A close dropped pending orders only where the client's `SessionDay` had arrived. A replica without a link to the
client gets only the forwarded resend.

**Fix.** A verified resend records its last day as a `SessionDay` does.

**Test.** `Administration.CloseDropsPendingOrdersOfAnExpiredResend`.
