# One `fdatasync` per sync of the buffer

## Problem

With `durability = "disk"`, a sync wrote and flushed its entries, and then its root, because
[with one flush](bugs/bug-damaged-last-sync-rolls-back.md) damage to the last sync looked like an interrupted write. A commit takes two syncs and the
waits for those in progress, which was 8 to 10 bare syncs at 1.5M orders/s.

## Options

On the virtual disk, one write with its flush took 51 us, the same with `O_DSYNC` 43 us, and two writes with one flush 96 us. So the number of writes counts.

| Option | Result |
|---|---|
| The root of one sync shares a flush with the entries of the next | Rejected unbuilt: still two writes per flush |
| Two copies of the last sync | Rejected unbuilt: twice the bytes, and adjacent copies share damage |
| The file is only a log | Rejected unbuilt: votes use up its space while an uncommitted entry holds the tail |
| **A redo log beside the image, with a checksum and a sync number in each sector** | Chosen |

An unwritten sector is valid and older, and a damaged one is invalid, so one flush is unambiguous. Only a disk that drops the last write after its flush
passes for a power loss, as it did for the root. When the log is full, a sync writes in place as before. It skips the entries that segments hold by then, so
the disk gets no more bytes: 479 MB in the second of a run, against 471.

## Measurements

`measure_disk_durability.py`'s cluster: one replica on the disk, the standard workload for 1 s, a 32-vCPU Intel Xeon virtual machine.

| Offered | Before: p50, us (bare sync 57) | After (bare sync 53) |
|---|---|---|
| 1,000/s | 301 | 218 |
| 1.5M/s, all committed | 453, 449 | 272, 322 |

That is 5.1 and 6.1 bare syncs, so the target of 5 is missed. Other runs were far worse. Beside other tests they gave 5.1 and 9.2 ms before, and
1.4 and 6.5 ms after. Some minutes after several GB had been written to the disk, and with a bare sync of 66 us, they gave 2,245, 848 and 856 us after. The device serves one request at a
time, and the segments' appends of 1 MB and the tables queue before the redo records. Smaller appends were not tried.

## Durable readers

The writer learned of a commit from the ordering thread's status, once per millisecond, and synced as often. Now the delivery stage tells it while a
reader waits, and it syncs at most every 0.25 ms, which bounds the padding to 16 MB/s. A durable subscriber's p50 is 519 and 610 us with all three replicas on
one disk whose append takes 140 and 172 us, so 3.6 syncs instead of the 6 of [another machine](durable-watermark.md). On tmpfs it is 141 us, against 65 us for an ordinary subscriber. With a
disk per replica it should thus be that plus one sync; this was not measured.
