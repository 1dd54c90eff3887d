# An unknown last legacy index changed delivered output

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Engines that had fetched their snapshot under 0.3.0 gave other messages after the upgrade. So did a replay
from index 1 after all files of 0.2.0 were lost.

**Cause.** Without a source, an engine assumed that 0.3.0 never ran.

**Fix.** A directory of 0.3.0 bounds the index by its oldest snapshot, which `<index>.replayed` records. An engine
without any source assumes nothing if the log has an entry of a later release: it waits, and names the file with which
an operator states the index.

**Cost.** That wait also affects programs that ignore `is_legacy`.

**Tests.** `test_replay_waits_for_a_legacy_index_that_no_file_has` and
`SnapshotTest.ASnapshotOfRelease03BoundsAnUnknownLegacyIndex`.
