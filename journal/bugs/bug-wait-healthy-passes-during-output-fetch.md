# `wait-healthy` passed before an engine had fetched its output

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After the next host's replacement, a stream ended as `kNotRetained`.

**Cause.** The engine reported `running` after 2 s without an answer, after a disk error, and after it had skipped a
segment that a lagging peer did not have yet.

**Fix.** Each engine sends an `OutputOffer` with the range that it has stored. The fetcher waits for both peers to reach
the gap, and the engine is `lagging` until an attempt has ended without an error. That does not apply while a peer is
unreachable, which fails `wait-healthy` anyway. Beside a peer of 0.3.0, it [waits for the other peer](bug-omitted-offer-passes-wait-healthy.md).

**Cost.** A peer that never answers keeps a restarted engine `lagging` in `status`. Firms still see it as running.

**Tests.** `SnapshotTest.AnEngineLagsUntilASlowPeerHasSuppliedItsOutput`.
