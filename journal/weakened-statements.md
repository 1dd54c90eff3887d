# Statements that are weaker than those of 0.3.0

A model compared each statement with the documents and the journal. These exceptions remain.

| Statement of 0.3.0 | Exception | Reason | Test |
|---|---|---|---|
| The replicas drop what exceeds a rate limit plus a burst of 1 s | A window per open session at a new limit; a burst of at least 24 entries; a resend's overdraft, which is repaid | [Accepted orders](inherent-limits.md#a-new-rate-limit-does-not-bind-accepted-orders) would time out | `RateLimit.NewLimitBindsAnOpenSessionAtOnce`, expected to fail |
| A disconnect entry follows 250 ms after the links close | 1 s if a key change closed them, and longer while the link's other sessions return | [Live clients were disconnected](bugs/bug-key-change-disconnects-other-firms.md) | `LinkLossTest` requires the exception |
| A login ends the user's earlier connection | It waits for the orders before an accepted connection's Logout Request | [Orders were lost](bugs/bug-next-login-drops-orders-before-logout.md) | `test_login_behind_a_logout_drops_no_order` requires the exception |
| A recovery across hosts needs about 1 GB of each log | It also needs the entries after an engine's snapshots | [Engines stalled](bugs/bug-recovery-across-hosts-stalls-engines.md) | `test_excerpt_has_the_entries_that_the_engine_needs` requires the exception |
| A repeated `halt` or `resume` does nothing | It logs entries, and leaves the state unchanged | [Two answers can be stale](bugs/bug-halt-trusts-stale-answers.md) | See that entry |
| An order leaves at the next `flush()`, `poll()` or `wait()` | What a full TCP socket buffer refuses waits for a later poll, and so does a datagram that is lost or exceeds the window. `poll()` may defer a partial batch on a busy link | The alternative is to block, and [larger batches](client-batches.md) raise the rate | `batch_deferral_test.cpp` requires the deferral |
| A link whose datagrams stop passing continues over TLS | It closes and reconnects, which can change the view | [A link has one data path](datagram-transport.md) | `PathChoiceTest.LinkWhoseDatagramsStopPassingReconnectsWithTls` requires the exception |
| An order leaves at the next `wait()` | On the network, a `wait()` of at most 4 ms may defer a partial batch | [One packet per order](where-the-time-goes.md#packets-per-order) | `OnlyAShortWaitOnTheNetworkDefers` requires the exception |
| A late order is resent after the resend timeout | The resend waits up to 1 s while earlier orders of its link commit | [Resends caused a collapse](flow-control.md) | See that entry |
| A member is not replaced for a pause below 10 ms | With the new default, a pause of 3.5 to 10 ms can replace it | [A shorter failover](seven-rules.md) | `PausesBelowTheTimeout*` now follows the current timeout |
| A faulty direct firm's backoff grows to 160 s | It ends at 10 s | [One backoff](seven-rules.md) | See that entry |
