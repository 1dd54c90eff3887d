# A lying engine could use up half of the disk reserve

**Found by.** A review of the documented limits, by a model. It was not reproduced on real processes.

**Symptom.** On full disks, a stream of one engine's records kept the reserve open. The correct engines could then not certify the snapshot that lets retention resume.

**Cause.** Any pending record opened the reserve.

**Fix.** Only an engine's first 256 logged records after the newest certificate do. Each replica counts for itself, and from 0 after a restart. A correct engine that has run alone for
longer still certifies, because the returning engine's records open the reserve for both. Requiring records of two engines was rejected: one restarted engine could not log its declaration.
A budget of time was rejected too, because a correct record is pending for as long as the cluster cannot commit.

**Tests.** `EngineRecords.FloodOfOneEngineStopsUsingTheDiskReserve`.
