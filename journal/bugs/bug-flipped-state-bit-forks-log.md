# One flipped bit committed a batch

**Found by.** An independent test of storage, by a model.

**Symptom.** With `durability = "disk"`, a flip in `live-state` made a replica start intact and deliver an
order that had never committed.

**Cause.** No checksum covered an entry's state, which changes after the entry is written.

**Fix.** Each root has a checksum of all entries' states, in bytes of the first sector that 0.3.0 leaves zero,
so the format version is unchanged. In shared memory, the state word holds the state twice. A mismatch makes
the replica start as recovering. A buffer that an earlier release wrote is unprotected for that one start.
Cost: a sync visits the headers of the unresolved entries.

**Tests.** `EntryStates.FlippedBitIsDamageOrChangesNothing`.
