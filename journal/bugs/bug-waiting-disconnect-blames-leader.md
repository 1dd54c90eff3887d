# A disconnect that waited for a full buffer got a correct leader suspected

- **Found by:** A review of an [earlier fix](bug-liar-combines-silences.md), by a model; then reproduced in the simulator.
- **Symptom:** A client paused and resumed during a disk stall, and the end of the stall caused a view change.
- **Cause:** The follower compared the withdrawal with the time at which it had space for the block.
- **Fix:** It uses the block's arrival. A block of a later attempt or command count still counts when it is built, because a liar
  could send it in advance without blocking the lane.
- **Test:** `Administration.DisconnectThatWaitsForAFullBufferCausesNoViewChange`, and the mutation `waiting_block_counts_as_late`.
