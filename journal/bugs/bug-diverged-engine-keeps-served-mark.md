# A diverged engine could stop with a mark of served output

- **Found by:** `SnapshotTest.ARestartReplaysASnapshotThatAPeerDisputes`, which failed under TSan in one `make test` and in 1 of about 180 repeats.
- **Symptom:** The corrected program was refused as contradicting its served output. `status` could also show a diverged engine as `running`.
- **Causes:** There were three. The first was inferred from the code, and its fix alone left 3 failures in 541 repeats. With all three, 1,200 repeats under TSan passed.

| Cause | Fix | Test in `BuildCheckTest`, which fails without the fix |
|---|---|---|
| An engine that diverged before it started to serve stored its mark, and cleared it only in its next step | `start_serving()` clears it at once | `AnEngineThatDivergedBeforeServingStoresNoMark` |
| While two engines were at different indexes, an older equal mark replaced the verdict of a later one that differed | Marks below the latest compared index are ignored | `AnOlderEqualMarkDoesNotEndADivergence` |
| The divergence ended when the last peer became unreachable, as during a stop of all engines | The mark stays unknown until a peer agrees | `ADivergedEngineStoresNoMarkAfterItsPeerHasStopped` |

`AnEngineThatDivergedBeforeServingStoresNoMark` at first failed in 7 of 500 runs on 16 busy cores. It restarted the engine before the log had the peer's digest, so the engine restored its own snapshot, which two engines cannot outvote. It now waits for that digest, and passed 900 of 900.
