# A higher epoch could hide that a replacement had voted

- **Found by:** a review of conditional raises, by a model.
- **Symptom:** A process that hung in its start was intact after its replacement had voted, in four cases. Both drew the
  same epoch; a memory node ran 0.3.0; the replacement ran 0.3.0 and a third process raised the same base; or a node
  lost its state and copied the hung process's higher epoch. Two such replicas can fork the log.
- **Cause:** Only the epoch showed that another process had run, and a higher epoch overwrites it.
- **Fix:** The seal in the register shows it too, and no raise or rejoin lowers a valid one. A recovering replica of any
  release writes the seal of a new full view to two nodes before its first vote. An intact start writes its stored seal
  to two nodes first, so that view is higher. It writes no seal that it only read, and is recovering if the answers to
  its last raise show a higher one. Intact and recovering starts draw from different halves of the range. The cost is
  one more round trip for a replica that was not a member of its last view.
- **Remainder:** A replacement that had not voted had written no seal, so a third process's base could still hide it.
  [Claims](../start-claims.md) have since replaced this scheme.
- **Test:** `OverlappingStarts.*DoesNotHideAReplacement`.
