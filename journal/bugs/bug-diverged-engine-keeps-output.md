# A diverged engine kept its wrong output across a restart

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** An engine that was upgraded late was `running` with other output. With one peer stopped, a stream delivered
10 of 8,010 messages.

**Cause.** The divergence was only in memory. The peers' snapshot was stored first, and the next start took all output
below it for verified.

**Fix.** `snapshots/<index>.diverged` precedes that snapshot. It is removed once a restore has deleted the output, or an
own snapshot is accepted.

An engine that restores because it lags never compares a digest, so its wrong output survived too. It now writes the
same file if both peers offer that output, and fetches it again.

**Tests.** `SnapshotTest.UnverifiedOutputIsReplacedWhenALaggingEngineRestores` and
`SnapshotTest.DivergentOutputIsDeletedAfterAFailedRestore`.
