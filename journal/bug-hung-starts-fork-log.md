# A start that hung in an epoch write stayed intact, and two of them forked the log

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** A replaced process resumed as intact and fenced its replacement. Two of them acknowledged ten indexes a second time.
- **Cause:** A raise was unconditional, so a late one erased the lower epoch in which the replacement had voted.
  [Epoch ranges](bug-two-copies-share-an-epoch.md) introduced this. A read before the write only narrows the window.
- **Fix:** A start's write names the highest epoch that it may replace, in spare bits of the request counter. An intact replica moves
  from its own epoch to the next base and then to its random epoch, each time only after two nodes hold the previous one. The buffer keeps
  its epoch while only the base is stored, so a restart repeats the same condition. Two conflicting answers set the recovering mark.
  A start also reads again after each write to its disk, for memory nodes of 0.3.0.
- **Cost:** Two more round trips per start. With one conflicting answer and one failed node, an intact replica waits for that node.
  The loser of two simultaneous starts can leave a higher epoch on one node, which refuses the winner until it restarts.
- **Open:** A process that hung in its start can still be intact after its replacement has voted, in four cases:
  1. Both drew the same epoch, once in 524,287 simultaneous starts.
  2. It hung between its last read and the arrival of its write, and a memory node runs 0.3.0.
  3. The replacement ran 0.3.0, and a third process has since raised the same base, but no epoch above it.
  4. Its random epoch reached a node that the replacement's never reached, and another node then lost its state and copied the higher epoch.
- **Test:** `OverlappingStarts.*` in `tests/simulation/scenarios/overlapping_starts_test.cpp` delays a start at each request, with and
  without a kill or a shutdown there.
