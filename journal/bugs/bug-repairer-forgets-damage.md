# The repairer forgot known damage

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A damaged block stayed unrepaired, and `wait-healthy` passed, until a reader or the scrubber found it again. A scrub cycle can take hours.

**Cause.** The list of damaged blocks was only in memory. A block of the open segment was dropped from it, because no index file had it.

**Fix.** Such a block stays listed until its segment ends. The list is appended to `damaged-output`, which a start loads and compares with the index files.

**Cost.** One optional file. It is not synced, so after a power loss only a reader or the scrubber finds the latest damage again.

**Tests.** `OutputRepairerTest`.
