# The ordering thread hashes for the lanes

**Problem.** [Lane 0 limits the rate](lane-capacity.md), and SHA-256 is 28 to 48% of its time. A thread per lane for it needs nine more cores. But in a profile of an
overload the ordering threads spent over 80% of their time in empty passes: their work is per block, and blocks grow with the load.

## Design

A lane may report a block without its digest. `BlockHasher` in the core hashes it where it lies, stores the digest with it, and only then lets a cut take it. Nothing
changes on the wire or on disk. No batch refers to the block before that, so a crash cannot leave a referenced block without its digest.

| Question | Choice | Why |
|---|---|---|
| Who writes the digest | The core, and not the driver around it | Only the core knows whether a report is of the current run. After a suspension the lane reuses the memory, and a late write would damage another block |
| When | 4 KiB after each pass | A block of 60 KiB would hold up every vote for 50 us |
| Which blocks | At least 2 KiB, and at least as large as what the core has left to hash | A busier lane has larger blocks, so it gets more of the core, and the core's queue stays below about two blocks. The standard workload's blocks are smaller |
| Who counts what is left | The lane adds, and the ordering thread subtracts | The first version published the core's own count. While that thread was preempted, the lanes would have left everything to it |

## Measurements

Single runs, in this order, on 28 cores of a 32-vCPU Intel Xeon virtual machine whose other cores were compiling, without link-time optimization. All were verified.

| 64 B | 10M/s for 0.3 s: M/s; p50, us | 20M/s for 0.2 s, M/s | 24M/s for 0.2 s, on a calmer host |
|---|---|---|---|
| The lanes hash everything | 7.33; 832 and 7.34; 594 | 8.05 | 9.52, 9.64 |
| **As chosen** | 9.76; 142 | 8.98 | 10.41, 10.86 |
| Only while the core has nothing left | 8.92; 230 | 8.85 | |
| While it has up to four times the block left | 8.19; 399 | 8.71 | |
| Steps of 1 KiB | 8.76; 255 | | |
| Blocks from 1 KiB | 8.06; 408 | | |

The variants are within the noise of each other. In an overload of the standard mix, SHA-256 fell to 16% of lane 0 and became 64% of the ordering thread.

The gain in an overload is smaller than at 10M/s. All three lanes are then saturated and share the core evenly, while the run ends only when lane 0 has drained its 42%.

## What did not pay

With the hash moved, a lane mostly waits for memory. Each attempt by itself, with 11M/s of the standard mix for 0.2 s and no credits:

| Attempt | Committed, M/s | Share of lane 0 that it addressed |
|---|---|---|
| None | 6.52 | Ring reads 12.2%, copies 18.9% |
| Prefetch the link's next record into the L2 cache | 6.64 | Ring reads 10.2% |
| Non-temporal stores into the write-ahead buffer, for blocks that the core hashes | 6.62 | Copies 11.6%, beside the new function |
| The same, and the lane prefetches the buffer between pieces of its own hash | 6.47 | Copies 12.4%; the hash rose from 16 to 19% |

None exceeded 2%, so none is kept. An attempt to bound the history's cost by omitting it was void: the firms' limits take their refunds from its count, so the lanes dropped orders.
Its share is 11 to 14% of the lane, and a third of the copies.
