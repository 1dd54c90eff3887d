# An upgrade after a recovery lost output

**Found by.** An independent test of storage, by a model (reproduction `upgrade_after_recovery_loses_output`).

**Symptom.** 3,201 valid messages were unreadable after a restart. In half the runs a void segment was certified.

**Cause.** The conversion imported the output of void entries. A replay from an older snapshot ends no segment where the
converted ones end, so its segment overlapped certified output and was deleted whole.

**Fix.** The conversion cuts the output at the first void index of the newest generation in its snapshot headers. A computed
segment keeps its part after the certified ones, as an imported segment.

**Tests.** `ImportTest.OutputThatARecoveryMadeVoidIsNotConverted` and
`ImportTest.AReplayFromAnOlderSnapshotKeepsTheOutputAfterTheConvertedSegments`.
