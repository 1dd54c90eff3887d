# `wait-healthy` passed with known damaged output

**Found by.** A review of the fixes, by a model.

**Symptom.** An engine that had failed to repair a block reported `running`, so an operator could replace a host with a needed copy.

**Cause.** The repairer forgot a block after one attempt, and the state depended only on the fetcher.

**Fix.** The repairer keeps each block until it is intact or no longer stored, and retries them in turn. The engine reports
`lagging` to its replica meanwhile, except beside a peer that is unreachable, which fails `wait-healthy` anyway.
Beside a peer of 0.3.0, it [waits for the other peer's answer](bug-omitted-offer-passes-wait-healthy.md).

**Cost.** If no valid copy exists, `wait-healthy` fails until an operator or retention deletes the segment. Firms see the engine as running.

**Tests.** `OutputRepairTest.AnEngineLagsWhileABlockIsDamaged`.
