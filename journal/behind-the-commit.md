# The writer, the checkpointer and the fetcher at 10M orders/s

All figures are from a 32-vCPU Intel Xeon virtual machine on which other tests ran. A figure is one run unless more are listed.

## Roofline

| Operation, one thread | GB/s |
|---|---|
| Copy from memory to a staging buffer | 8.6 |
| SHA-256 | 1.15 |
| tmpfs: new pages; `fallocate`; a write after it | 2.2 to 2.7; 3.0; 4.5 to 5.1 |
| The virtual disk, for all replicas together: append; after `fallocate`; overwrite | 1.7; 1.6; 2.9 |

10M orders/s of 64 B are 0.85 GB/s per replica, so three replicas cannot sustain them on this one disk.

## Writer

During a backlog a second thread now stages the next 8 MiB while the writer writes, and both buffers are huge pages. `time_writer`, in GiB/s:

| | Before | After |
|---|---|---|
| tmpfs, 64 B | 1.45 | 1.66 |
| tmpfs, 4 KB | 1.70, 1.40 | 2.04, 1.65 |
| Disk, 4 KB | 0.76 | 1.26 |

The kernel's allocation of new pages is now the limit on tmpfs, so 3 GB/s is missed. Preallocating the next segment on a third thread would
raise the limit to 3.0 GB/s there. It was not built: it gains nothing on the disk, it hides up to two segments from the disk monitor, and the
lanes saturated first, at 7.5M/s of 64 B and 1.3 GB/s of 4 KB. The writer then took 64% and 82% of a core, and the checkpointer 60% and 76%.
With all three replicas on the one disk, 10M/s offered gave 5.0M/s: the buffers filled, the clients got back pressure, and all orders were verified.

## Checkpointer

`time_checkpointer`, with 600 sessions in turn and a table per 128 MiB:

| Change, cumulative | 64 B, MiB/s | Per table, ms | 4 KB, MiB/s |
|---|---|---|---|
| Block digests, and a history of payloads | 242, under more load | 217 | 942 |
| A reader copies a batch once, not twice | 308, 340 | 135, 132 | 994 |
| The history: no load of the oldest record, no `rep movsq`, prefetching | 620 | 129 | |
| `vzeroupper` after XXH3 | 1,164, or 14M orders/s | 45 | 1,554 |

The last one was a surprise. The profile showed the first load of OpenSSL's SHA-256 function, which looked like a cache miss. Debian's libxxhash
returns from its AVX-512 code without `vzeroupper`, and the SHA instructions have only SSE encodings. A digest of 82 B took 160 ns before the thread's first long
XXH3, 536 ns after it, and 179 ns after `vzeroupper`. The rings' checksums did the same to the lanes, so both now share `base/vector_hash`.

20M orders/s are beyond one checkpointer thread here. A lagging checkpointer reads segments and delays retention, but no commit.

## Page faults

The histories outgrew the reserved heap, and each lane took about 1,500 faults in the first second of the standard workload. With 352 KiB per firm
instead of 224 it takes 140 to 190. The median p99 of the 10 ms windows went from 81 and 88 us to 64 and 74 us. The first window's p50
stays at 18 us, against 14 to 15 us later.

## Left as it is

- A replica catches up at 9 to 12M orders/s of 64 B. Its ordering thread is the limit: it copies each batch to the staging area, the buffer, a list
  per lane and the lanes' queues. At a load of 10M/s it would barely gain.
- A fetch over loopback moves 0.41 to 0.56 GB/s for a table, and 0.48 to 0.60 GB/s for a backfill. The receiver's `log-service` thread is the limit: of 724 ms
  it spent 258 in OpenSSL, on a ring's 8 bytes per 6, and 178 in copies. 1 GB/s needs a faster cipher or a second thread for the link.
- `measure_fetch.py` printed nothing for 40 s because it filled its log at 500,000 orders/s, one second and 70 MB per `bench` run. It now offers 3M/s, and says what it does.
