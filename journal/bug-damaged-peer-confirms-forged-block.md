# A peer with a damaged block confirmed a forged one

**Found by.** A review of the fixes, by a model.

**Symptom.** A wiped engine stored a liar's block, and a firm then got the false message from both. Reproduced with three
unchanged engines on mock replicas.

**Cause.** The damaged peer confirmed the block by its XXH3 checksum. Changing two words gives another block with that checksum.

**Fix.** Each segment has a file with the SHA-256 of its blocks, and only that digest confirms a copy. The index files keep their
format. The scrubber adds the file to segments of 0.3.0.

**Cost.** The thread that writes output hashes it. 48 bytes per block, and no further sync.

**Tests.** In `OutputRepairTest`: `ADamagedPeerConfirmsNoForgedBlock` and `ScrubbingRestoresTheDigestsOfIntactBlocks`.
