# The targets over shared memory: limits and attempts

**Problem.** Most targets of the commit path were missed, and several rows had never been measured. This entry has each row's limit and the attempts at it.

Unless a row names [the final figures](final-figures.md), its numbers are from a 32-vCPU Intel Xeon virtual machine, with 20 to 28 cores for the run, while the other cores
compiled and tested. Loads lasted 0.1 to 1 s and were verified. Each number is one run. The same build varied by 15% in rate and by a factor of two in latency, so these
runs show only large gains. The standard p50 was 17 to 23 us here, where an idle machine has 12. *R* is `6403a968`. `ec1e2878` had link-time optimization, and the later builds had none.

## Rows

An attempt is a changed build or setting that was run. Options that were only estimated do not count.

| Target | State | Limit | Attempts |
|---|---|---|---|
| Standard p50, 0.75 of *R* | Missed in the final figures, with 0.89. Here 0.84, 0.84 and 0.68 | [3.6 us of hops and hashes](commit-path-speed.md#what-is-left) | [Five](order-batches.md#the-latency-of-the-standard-workload) |
| Standard p99, 0.5 of *R*; a client per firm no worse than *R* | The p99s are met in the final figures, and the p50 of a client per firm is missed. The p99 here was 0.22, 0.30 and 0.12 | | |
| p50 at 5M/s | Missed in the final figures. Here 62 and 94 us | [A lane's cost](#the-highest-rate) | Only those for 10M/s |
| p50 at 10M/s | Missed | The same | [Seven](#10ms-of-64-b), and [the deferral's variants](client-batches.md#deferring-partial-batches) |
| Highest rate | Missed | [Memory stalls, and one session's window](#the-highest-rate) | [Hashing on the core, and three against the stalls](hashing-on-the-core.md) |
| The same with a client per firm | Missed | [A ring and an acknowledgment per few orders](#a-client-per-firm) | Four |
| 4 KB orders | Missed | [New tmpfs pages](#4-kb-orders) | Six, and [the writer's second thread](behind-the-commit.md#writer) |
| Small orders beside 1 GB/s | Missed | [The large orders ahead of them](#4-kb-orders) | Five |
| Burst p99 | Missed | [The burst exceeds the capacity](#the-burst) | Four |
| The first order after silence | Missed | [Cold caches](#after-silence) | Three, and [one earlier](fairness.md#waking-after-silence) |
| 2,000 sessions at once | Missed | [Cold session state](#after-silence) | Three, and that one |
| The first 10 ms | [Within 1.2 times](#the-first-10-ms) | | Two, and three earlier |
| One replica down | The p50 was met in two of three final runs. The highest rate is met: 8.28 and 7.97 against 9.19M/s | | |
| Disk durability | All committed on a calm disk; the p50 is missed | [4.8 syncs without load](#disk-durability) | Four, and [the redo log](redo-log.md) |
| Spinning threads | Met: 12 | | |
| Behind the commit at 10M/s | Met for delivery. Catch-up and `verify` are slightly below | [Copies, and the writer](#behind-the-commit) | **None here**; [the writer and the checkpointer](behind-the-commit.md) earlier |
| C, Python and `submit` | [Timed](#interfaces) | | [One earlier](client-batches.md#interfaces) |
| Quiet firms in an overload | Missed | [Batches need a queue](flow-control.md#the-roofline) | [Three](#quiet-firms), and [four controllers](flow-control.md#options) |

## The highest rate

An overload's rate is its orders divided by the time until the last commit, which is the busiest firm's. Two builds that give wrong results bound what any faster hash or history could gain:

| 24M/s of 64 B for 0.15 s | M/s |
|---|---|
| With [hashing on the core](hashing-on-the-core.md) | 8.46, 9.40 |
| And no payload in the history | 10.06, 9.69 |
| Instead, only 48 bytes of each block hashed | 10.64, 11.87 |
| Both | 11.72, 11.90 |

So both together would gain 32%, and the target needs about 40% over the final figures. I had expected twice that. In those last runs firm 0 finished last, at 1.7M/s.
It has 14.3% of the orders and a window of 256, so 15M/s need a round trip below 119 us on a saturated lane. A larger window changes the format of the session table, and was not built.
A history that points into the write-ahead buffer could gain at most the second row's 10%, and was not built either.

### 10M/s of 64 B

This machine could not carry it, so the p50 measures the overload. For 0.25 s:

| Attempt | M/s | p50, us |
|---|---|---|
| `ec1e2878` | 7.27 | 514 |
| Hashing on the core (kept, and in all rows below) | 7.97, 8.41 | 481, 424 |
| Blocks end at 4,000 bytes | 7.92 | 518 |
| A link's turn has 48 orders, not 256 | 8.13 | 391 |
| A pass reads 128 orders, not 32 | 7.61 | 553 |
| A credit target of 40 us | 7.31 | 449 |
| Five generator threads, not seven | 8.69 | 461 |
| Four lanes, which makes 15 spinning threads | 9.50 | 259 |

### A client per firm

Each order then nearly has a record and an acknowledgment of its own. Lane 0 spent 11% on sweeping its 200 rings, 11% on reading them and 11% on SHA-256, and the generator lagged by 1 to 13 ms.
With 16M/s for 0.1 s, `ec1e2878` committed 6.33M/s. Hashing on the core gave 6.75, and with it a pass of 256 orders 6.52, twelve generator threads instead of nine 6.82, and four lanes 6.53.

## 4 KB orders

One thread gets [2.2 to 2.7 GB/s of new tmpfs pages](behind-the-commit.md#roofline) and does nothing else, and the target is about 2.8. With hashing on the core, the writer and the checkpointer each use a whole core.

| 800,000/s for 0.15 or 0.2 s | GB/s | Small orders' p50 beside 1 GB/s, us |
|---|---|---|
| *R* | 0.90 | |
| `ec1e2878` | 1.06 | 461 |
| Hashing on the core (kept, and in all rows below) | 1.31, 1.47, 1.43 | 145, 165, 184 |
| Blocks end at 16,000 bytes; at 8,000 for the p50 | 1.31 | 163 |
| A link's turn is a quarter as long | 1.23 | |
| Prefetch the link's next record | 1.35, 1.43 | |
| Non-temporal stores and prefetches for the buffer | 1.47, 1.02 | 117, with the row above |
| A credit target of 40 us | | 108 |
| Four lanes | 1.02 | 186 |

A lane takes about 7 us for a 4 KB order, and 1 GB/s keeps each lane over half busy. One such order ahead of a small one uses up most of the target's allowance, which is half of the standard p50.

## The burst

The burst is 10M/s of the standard mix, or 1.4 GB/s. This machine commits 6.5M/s of that mix: lane 0 takes 366 ns per order, and lanes 1 and 2 fall behind too. So the p99 is the time to drain
a third of the burst. The generator's lag was below 0.1 ms. Credits raise the p99, because they leave the whole excess to the busiest firms, which is their purpose.

| 10M/s for 100 ms | p99 of the worst 10 ms, in ms |
|---|---|
| `ec1e2878` | 122, 154, 154 |
| Hashing on the core (kept, and in all rows below) | 79, 117 |
| No credits | 77, 89 |
| Four lanes | 52 |
| A limit only after 3 ms (kept) | 125, 113, beside the two runs of 154 |

Credits did have a fault, which a burst that the lanes can carry shows. The backlog of a stall of 1 ms halved the credit in each period of its drain, and the busiest firm then fell behind.
A limit now begins only after every period of 3 ms has called for one.

| 6.5M/s for 100 ms, alternating | p99 of the median 10 ms, in ms | Of the worst |
|---|---|---|
| A limit at once | 3.4, 12.8, 15.2 | 16.3, 15.8, 17.4 |
| **After 3 ms** | 2.2, 6.8, 6.6 | 5.5, 13.7, 10.6 |
| No credits | 2.2, 13.0, 0.9 | 7.8, 25.6, 1.9 |

A faster recovery of the credit, a longer average of the busy fraction, less work allowed per byte and a higher busy threshold were each within the noise, on 6 and on 10 cores.

## Quiet firms

With 20M/s of 64 B. A quiet firm shares its link and its generator thread with busy ones, and its p50 follows the generator's lag.

| Credit target, us | Quiet firms' p50, us | Committed, M/s |
|---|---|---|
| **200** | 610, 1,237, 1,155, 643, 457 | 8.13, 7.50, 8.41, 9.75, 9.89 |
| 100 | 692, 367, 1,581, 371, 518 | 8.14, 9.54, 9.35, 8.90, 9.25 |
| 40 | 148, 114, 124 | 7.94, 8.78, 9.09 |
| 10 | 354, 1,876 | 8.48, 7.61 |

A target of 100 us also seemed to lower the p50 at 7.5M/s, in three pairs of runs, and I was about to keep it. Two more pairs showed a lower rate in overload and no gain for quiet firms.
40 us is three to ten times better for them, and still misses four times the standard p50. It is below the lane's own latency at 10M/s, where it cost a tenth of the rate, and it cost the network up to 18% at 50 us.
It is the first thing to time again on an idle machine.

## After silence

One order's latency grows with the silence before it: 13 us after 0.1 ms, 20 to 100 after 1 ms, and about 100 from 10 ms on. *R* has 45 to 80 us on this machine. The replicas spin all the time,
so I attribute it to code and data that have left the caches of the eight threads on the path. This machine has no performance counters to confirm that.

| Attempt | Latency after 100 ms, us |
|---|---|
| None | 165, 155; after a load, 72 to 116 |
| `idle_mode = "spin"`, so that no thread yields or sleeps | 89, 95; after a load, 79 to 132 |
| One lane | 82; after a load, 66 to 142 |
| Another firm sends an order each millisecond; on the same client thread | 36, 40; 25, 23 |

Only traffic comes near the standard p50. A replica cannot make that up, because each entry stays in the log. A firm that needs it can send orders that its engine ignores.

The p99 of 2,000 simultaneous orders, as the median of seven times, was 0.98 and 1.43 ms; *R* had 8 to 9 ms. Each lane and each of three client threads handles 667 orders of cold sessions in turn, at about 1 us each.
A pass of 256 orders gave 1.30 ms, nine generator threads 1.65 and four lanes 1.14.

### The first 10 ms

Their p50 was 23, 25, 24 and 25 us, against 19, 21, 22 and 21 for the run. Their p99 was within the range of the later windows. Firms that are direct after one order instead of 16 gave
23, 26 and 20 against 24, 23 and 18, and `idle_mode = "spin"` was worse. Earlier changes were [the client's sleep flags](fairness.md#waking-after-silence),
[the spin group](core-placement.md) and [the heap's reserve](behind-the-commit.md#page-faults).

## Disk durability

`measure_disk_durability.py`, with one replica on the virtual disk. At 1,000 orders/s the p50 was 208 us, or 4.8 bare syncs of 43 us: two syncs, the waits for those in progress, and the commit path.
That leaves nothing for the load. At 1.5M/s all orders committed, with a p50 of 489, 782 and 659 us. That is 11 to 18 bare syncs of 4 KiB, or 2.6 to 4.2 of 256 KiB.

The attempts ran while other programs wrote to the same disk, and the unchanged build then committed only 1.14 to 1.45M/s:

| Attempt | p50, ms |
|---|---|
| None, before and after the others | 1.7, 1.8; 3.5, 1.4 |
| Segments are appended each 1 ms, not 5 | 2.0, 0.7 |
| Each 100 ms | 2.9, 6.3 |
| In pieces of 64 KiB, so that a redo record can pass | 6.2, 4.0 |
| One `pwritev2` with `RWF_DSYNC` for a redo record | 1.5, 2.9 |

None is kept. Only the first might gain.

## Behind the commit

`measure_commit_path.py --rows behind-commit` reads 5M orders of 64 B, and subtracts the time for 1,000. Its resolution is about 10%.

| M orders/s | `ec1e2878` | Now |
|---|---|---|
| A subscriber | 11.5 | 13.1 |
| An engine that echoes each order, and so does more than no work | 10.1 | 9.6 |
| A replica that catches up | 7.3 | 9.5 |
| `verify` of the three replicas | 8.6 | 8.6 |

None of this code changed, and the subscriber and the engine were the same programs. During the catch-up the ordering thread was fully busy, 47% of it in five copies of each byte.
The writer was 90% busy and the source's `log-service` 76%, so fewer copies would gain about a tenth. A replica that is more than 512 MiB behind installs a checkpoint instead.

## Interfaces

Thousands of orders per second of one firm with 256 outstanding, on `ec1e2878`:

| Path | 64 B | 4,096 B |
|---|---|---|
| C++ | 3,623 | 111 |
| C | 3,358 | 125 |
| Python `submit` | 290 | 116 |
| Python `submit_batch` | 1,203 | 119 |
| `slotlog submit`; with `--hex` | 2,870; 2,386 | 119; 79 |

The gap of `slotlog submit` on large orders is gone. Every path but `--hex` reaches the window of 64 KiB per round trip. The widest gap is Python's `submit`, whose lock and `ctypes` call
`submit_batch` pays once. Closing it takes a compiled extension, which was not built.
