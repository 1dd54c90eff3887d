# A second download made wrong output count as verified

**Found by.** Repeated runs of a script that restarts a slow diverged engine on a busy host, by a model.

**Symptom.** In 4 of 24 runs, a slow diverged engine kept one wrong segment across its restart.

**Cause.** In the tick that restored a fetched snapshot, the engine started to fetch the next one. It stored that one, and then
replayed up to it. The restore had meanwhile removed the `.diverged` file, so the next start kept the replayed output.

**Fix.** No download starts while a restore is due. Each divergence is stored before its restore, and lowers a stored index.

**Tests.** `SnapshotTest.ALowerDivergenceIndexReplacesTheStoredOne` covers the stored index. `LyingPeerTest.ADueRestoreStartsNoDownloadOfALaterSnapshot`
shows the race. The script passed 24 of 24 runs with the fix.
