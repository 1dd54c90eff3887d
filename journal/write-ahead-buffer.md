# The write-ahead buffer

## Problem

The ordering thread stores every batch and two vote records before it sends anything, up to a million
times a second, and each call must be atomic under `kill -9`. The writer, the checkpointer, peers and
subscribers read the same bytes. None of them may slow that thread, and only the disk may hold space.

## Decisions

**One circular sequence for uncommitted and committed batches.** The alternative, a pool of
uncommitted batches and a second copy at commit, doubles the memory traffic on the commit path. The
core commits in the order of publication, so a state word per entry is enough. The price is that an
uncommitted batch holds all space after it until the core discards it.

**A margin instead of padding entries or a double mapping.** An entry that crosses the end continues
into 148 KiB of extra space, and the same number of bytes at the start stay unused for that lap. No
code handles a split entry or a padding entry.

**Readers validate; they do not register.** A reader copies, then compares its offset with the write
limit. The first design validated against the tail, which follows the disk within milliseconds. The
checkpointer stalls for longer than that at each checkpoint, and would have dropped to segments and
hashed every order again. The write limit leaves readers 15/16 of the buffer.

**Readers can enter the buffer at any of the last 512 flushes.** At first they entered only at the
newest durable point. A peer that had paused for a few milliseconds would then be served by a
search and a direct read on a busy disk, although its batches were still in memory.

**The tail moves 16 times per lap.** Moving it only when the buffer is full would make a restart
visit up to two million entry headers.

**A discard also advances the commit cursor.** Otherwise repeated view changes without a commit fill
the buffer with discarded entries that the writer never passes.

## Prefetching

`storage_benchmark`, three alternating runs, load average 96 on 32 cores. Each figure includes a
clock read and a fence.

| Batch | Without | With `PREFETCHW` 2 KiB ahead |
|---|---|---|
| 1 order | 106, 267, 97 ns | 104, 114, 89 ns |
| 8 orders | 268, 186, 480 ns | 192, 195, 195 ns |

The best runs are equal, so the expected saving of a memory access per line is not shown: the
hardware prefetcher follows a sequential stream. The prefetch stays because its worst runs are
better, but this machine's noise is as large as the difference.

## `durability = "disk"`

| Option | Why not |
|---|---|
| Map the file and call `msync` | The kernel writes pages back at any time, so a discard can be durable without the view record that justified it. A failing disk raises SIGBUS. Not built |
| One `fdatasync`, with two alternating checksummed roots | A damaged newest root looks like a torn one, and falling back to the older root silently withdraws a vote. Not built |
| **Private memory; sync the entries, then a one-sector root** | Two syncs when entries changed, 375 us together. One when only the vote record changed |

Entry states change in place, so each carries the number of the sync that covers it, and loading
reverts those above the root's. The reverted states must be written before the next root, or the
same sync number would make them valid again.

## The recovering mark is in the buffer too

The Spin model found the case: the buffer is lost, a start marks the disk and creates an empty buffer
of epoch e+1, the replica is killed, and the disk is restored from a backup. With the mark only on
the disk, the empty state passes as intact.

## Do the tests notice?

Each of 15 checks was removed once, and the unit tests were run.

| Removed or changed | Failing test |
|---|---|
| Keep the shutdown record after starting | `LostBufferIsDamageBecauseStartingRemovedTheShutdownRecord` |
| Judge the record by the disk's epoch | `BackupTakenDuringStartUpHasTheShutdownRecordsEpoch` |
| Stamp the record with an unconfirmed epoch | `ShutdownRecordCarriesOnlyAConfirmedEpoch` |
| Treat an empty disk, or a short one, as intact | `WipedDisk...`, `EarlierDiskOfTheSameEpochIsDamage` |
| Mark only the disk | `RestoredDiskDoesNotRemoveTheRecoveringMark` |
| No sync before the root; no revert; revert not rewritten; one view slot | `BufferOnDiskSurvivesTheLossOfAnyUnsyncedSectors` |
| No overrun check | `ReaderTest` crashes |
| Retry `fdatasync` without writing again | `GivesBackPressureAndLosesNothing` |
| Accept a repair that misses the known end | `ConsistentForgedChainIsNeverInstalled` |
| Reuse space before the new tail is synced | **None at first**: the random test never filled the buffer. Now `FreedSpaceIsNotOverwritten...` |
| No double buffering | **None at first**: 100 random kills never hit a 96-byte copy. Now `WriterStoppedAtAnyInstruction...` |
