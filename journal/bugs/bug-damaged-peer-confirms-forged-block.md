# A peer with a damaged block confirmed a forged one

**Found by.** A review of the fixes, by a model.

**Symptom.** A wiped engine stored a liar's block, and a firm then got the false message from both. Reproduced with three
unchanged engines on mock replicas.

**Cause.** The damaged peer confirmed the block by its XXH3 checksum. Changing two words gives another block with that checksum.

**Fix.** Each segment has a file with the SHA-256 of its blocks, and only that digest confirms a copy. The index files keep their
format. The scrubber adds the file to segments of 0.3.0.

**Cost.** The thread that writes output hashes it. 48 bytes per block, and no further sync. An independent test by a model measured
4M entries (478 MB, submitted at 400k orders/s) on a busy host, in three runs each:

| | Before | After |
|---|---|---|
| Replay | 1.6 to 1.9 s | 1.8 to 2.9 s |
| CPU time of that thread | 0.24 s | 0.51 s |

Disk use grew by 0.15%.

**Tests.** In `OutputRepairTest`: `ADamagedPeerConfirmsNoForgedBlock` and `ScrubbingRestoresTheDigestsOfIntactBlocks`.
