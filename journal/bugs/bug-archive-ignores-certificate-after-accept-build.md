# `verify` missed a certificate that followed `accept-build`

**Found by.** An independent test of the archive fixes, by a model (reproduction
`archive_ignores_certificate_after_accept_build`).

**Symptom.** It reported a snapshot as missing that the archive had.

**Cause.** The new reader of the archived log had its own copy of the rules by which commands change the ledger, without the
discarding of digests.

**Fix.** It applies the entries to a `Registry`.

**Tests.** `test_archive_has_a_close_that_an_accepted_build_certifies`.
