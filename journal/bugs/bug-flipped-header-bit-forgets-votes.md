# A flipped bit in the buffer's header changed an intact replica's votes

- **Found by:** a review of storage, by a model.
- **Symptom:** After `kill -9` and a flip in the file in shared memory, a replica started as intact with another vote
  record, view record or head. It then counted as faulty. No fork was reproduced.
- **Cause:** Only the header of a buffer on a disk had checksums.
- **Fix:** Each double-buffered value has a checksum, and the head two copies, in bytes that 0.3.0 leaves zero. A mismatch
  makes the replica start as recovering. They apply only in the epoch that wrote them, so a buffer that 0.3.0 used last is
  unprotected for one start.
- **Cost:** One XXH3 of 96 bytes per saved vote record.
- **Test:** `SharedMemoryHeader.FlippedBitIsDamageOrChangesNothing` and `SharedMemoryHeader.HeadAtAnEarlierEntryIsDamage`.
