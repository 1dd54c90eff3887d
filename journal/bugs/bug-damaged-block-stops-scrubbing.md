# One damaged block stopped scrubbing while a peer was down

**Found by.** A review of the fixes, by a model.

**Symptom.** Missing index files of older segments were not restored.

**Cause.** The scrubber waited for an empty queue of damaged blocks, which the repairer read only with both peers up.

**Fix.** The repairer always empties the queue into a set, and the scrubber does not wait.

**Tests.** `OutputRepairTest.ScrubbingPassesADamagedBlockWithoutAPeer`.
