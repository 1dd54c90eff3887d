# A recomputation restored only the output after the newest snapshot below the loss

**Symptom.** With the whole log present, the output files of all three engines were deleted. The engines recomputed the last segment and reported `running`, and
`wait-healthy` passed. Streams from sequence 1 ended as `kNotRetained`, `tail --stream` started at sequence 31,201, and `export` failed.

**Cause.** A replay starts at the newest stored snapshot below the newest lost segment, and leaves older segments to the next replay. The planner requested
another one only for a segment that was damaged during the replay. It counted the older ones as unrecoverable until the next restart.

**Fix.** The planner stops only after a replay that left the set of missing output unchanged. That also covers damage during a replay.

**Test.** `UntrimmedLogTest.SegmentsOnBothSidesOfAStoredSnapshotAreRecomputed`. The earlier tests lost output on only one side of the stored snapshots.
