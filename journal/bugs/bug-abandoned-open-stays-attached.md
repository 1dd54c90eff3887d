# An abandoned open stayed attached

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A client closed a session before the replicas had answered its open. That number's previous owner had just died.
`firms` kept listing the dead session as attached, and its disconnect entry took 5 s instead of 250 ms.

**Cause.** The session sent `Detach` only where its attachment was confirmed. Its attachment and query also count as the
return of the session's client, because they name only the slot.

**Fix.** It detaches wherever it has sent an `Attach`.

The entry then still waited for the disconnect timeout: if every `Detach` counted as a closed link, an abandoned open would
disconnect a live owner that polls less often than every 250 ms. [Claims per link](bug-killed-loser-frees-live-number.md) fixed that.

**Tests.** `SessionTest.CloseBeforeTheAttachResultDetaches`, `test_abandoned_open_does_not_delay_the_disconnect`.
