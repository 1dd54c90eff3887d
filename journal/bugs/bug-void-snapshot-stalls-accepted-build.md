# An engine restored a snapshot that `accept-build` had made void

**Found by.** An independent test with lying nodes, by a model (reproduction `void_snapshot_stalls_accepted_build`).

**Symptom.** Two engines of the accepted build stayed `diverged`, and firms got no output.

**Cause.** A start preferred any undisputed uncertified snapshot. An engine that awaited the decision had already restored it.

**Fix.** Until an engine has declared the latest acceptance, it deletes its uncertified snapshots and output, and restores the
certified state. The build check sees a ledger only after that step, so no declaration precedes it.

**Tests.** `test_acceptance_voids_an_uncertified_snapshot`.
