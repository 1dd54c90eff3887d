# A late digest made void output valid again

**Found by.** An independent test of lying nodes, by a model (reproduction `late_digest_restores_void_output`).

**Symptom.** After `accept-build`, an engine of the old build logged the digest that another had logged before. That certified the void
snapshot.

**Cause.** The acceptance kept the digests, and the replicas admitted those of engines that had not restarted.

**Fix.** An acceptance discards the digests, and a replica votes only for those of an engine that has declared that acceptance. Only a
command with subject 1 discards them, because certificates cover the registries of earlier logs. The engine's own uncertified snapshot was
a second cause, which is that of `void_snapshot_stalls_accepted_build`.

**Tests.** `EngineLedgerTest.AcceptedBuildEndsTheCertificationOfVoidOutput`, and `AcceptanceOfAnEarlierReleaseKeepsItsEffect`.
