# Any key made a halt terminal

**Symptom.** 15 of the first 208 simulator seeds timed out while they waited for every command to commit.

**Cause.** `promote --planned` puts the successor's generation in the `key` of a halt, and any nonzero start of that field counted. The simulator's operator fills it with random bytes.
The `slotlog` program always wrote zeros there.

**Fix.** A terminal halt's `key` is the generation and a fixed tag. Zeroing the simulator's keys would have left an irreversible action one stray byte away.

**Test.** The simulator's seeds, unchanged.
