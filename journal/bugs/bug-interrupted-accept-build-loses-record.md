# An interrupted `accept-build` left void output verifiable

**Found by.** An independent test of the operator's tools, by a model (reproduction `interrupted_accept_build_loses_record`).

**Symptom.** The command failed after its commit, and the engines restarted. Its repeat was refused, `void-output` was never written, and `verify-export` passed an extract with void output.

**Cause.** Only the run that logged an acceptance recorded it.

**Fix.** Every run first records the latest acceptance that two replicas report. While two engines run, it exits with 0 if that has the same hash. Until the repeat, `verify-export` in that directory does not know of it.

**Tests.** `test_repeated_accept_build_records_the_logged_acceptance`.
