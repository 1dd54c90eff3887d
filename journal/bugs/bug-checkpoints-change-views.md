# Checkpoints of 10,000 sessions changed the view

- **Found by:** An independent test of the limits, by a model (reproduction `checkpoints_of_many_sessions_change_views`).
- **Symptom:** With no fault, a replica did not answer pings about every 1.2 s: 22 to 35 view changes in 15 s, and a p99 of 17 to 32 ms.
- **Cause:** glibc gives a block over 32 MiB a mapping of its own. Each checkpoint freed two of them, the table and its aligned copy, and `munmap` held the
  memory map's lock for 9 to 17 ms. A lane that grew the heap waited for that lock while it held the only arena's.
- **Fix:** A replica takes blocks of every size from its heap, which it never shrinks. The writer copies a table through one buffer of 1 MiB, and writes segments between the steps.
  So a table of any size holds up the segments only for its checksum, at about 0.1 ms per MB.
- **On shared cores** (reproduction `checkpoint_view_changes`), the three checkpointers also took three of four cores at the same moment, each until the scheduler's next tick.
  A checkpointer now yields every 0.1 ms.
- **A second stall** showed in a scheduler trace while 10,000 sessions opened, and during a catch-up. The heap grew by 128 KiB at a time, and each `brk` waited 2 to 6 ms for other threads' page faults
  while it held the arena's lock. The heap now grows by 64 MiB (`HeapDeathTest.SessionBuffersRarelyGrowTheHeap`).
- **Cost:** A replica keeps the memory of its largest moment. On a saturated core, a checkpoint can take nine times as long.
- **Tests:** `HeapDeathTest.LargeBlockGetsNoMappingOfItsOwn`, `LargeTableTest.*`, `CheckpointerTest.CheckpointHandsControlBackAfterEachSlot`, and `test_checkpoints_of_10000_sessions_change_no_view` in `rejoin_campaign.py`.
