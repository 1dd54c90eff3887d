# A lying engine kept a standby without a snapshot

**Found by.** An independent test with lying nodes, by a model (reproduction `lying_engine_stops_standby_snapshots`).

**Symptom.** The standby stayed at `snapshot_index` 0. After a first fix, it still did in 1 run of 6.

**Cause.** The liar served a deleted snapshot one byte at a time, and a pending download was never abandoned. The first fix abandoned a download that two engines had declined.
But a download asked only the engines that were connected at its start, so if the liar connected first, nobody declined. We had guessed a trickled output index instead.
Reading then showed five more ways to hold a standby or a wiped engine:

- An engine has two sources, so two never declined.
- One trickled segment blocked all other segments, and its blocks took all 64 active downloads.
- A standby waited forever for a segment whose index it had, unless all three engines denied it. A dead engine was enough.
- Only 16 missing indexes were asked for, including the unobtainable ones, and a standby searched for a complete snapshot only in a pass without any message.
- Objects were known by their digest alone, so a liar's list with the digest of an index made that index count as absent.

**Fix.** A download gains each source that becomes reachable. One that all sources but one have declined [delays nothing else](../../docs/internals/fetch.md#objects-with-a-single-source)
after 10 s. Failing it below a minimum rate was rejected, because that source may be correct and have the only copy. So a wiped engine still waits, as `lagging`, for output that only
a trickling liar offers. The cost: a standby's `snapshot_index` can rise while output that only one engine has is still being copied.

**Tests.** `SlowSourceTest.*`, `WipedEngineTest.*`, `Fetcher.AsksASourceThatBecomesReachable`, `Fetcher.DownloadsWithASingleSourceLeaveRoomForOthers`. The reproduction then passed 12 runs of 12.
