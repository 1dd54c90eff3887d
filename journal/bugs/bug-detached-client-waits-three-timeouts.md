# A client that had lost two attachments waited three resend timeouts

**Found by.** The simulator, with seeds 406385 and 896683 of commit `2625519`.

**Symptom.** An order's outcome took 282 and 314 ms, although it had committed long before.

**Cause.** Two replicas sent no acknowledgments until the session attached again. In the first seed, a predecessor's `Detach` had arrived
late. The session attached only at its third timeout, and earlier faults had raised the first to over 30 ms.

**Fix.** It attaches as soon as a replica's state shows a commit that the replica has not acknowledged despite a resend. That is at the second
timeout at the latest. Both seeds pass with this change, which also alters their runs.

**Tests.** `Admission.DetachedClientAttachesOnceItSeesAnUnacknowledgedCommit`.
