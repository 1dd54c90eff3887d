# Many sessions, clients and subscribers

All runs are single, on 24 to 28 cores of a 32-vCPU Intel Xeon virtual machine whose other cores compiled, with logs on tmpfs and without link-time optimization.
They rank options, and are no results. Steal time was not recorded. *R* is `6403a968`.

## Checkpoints

**Problem.** A slot with 256 orders takes 14.5 KiB of the session table. With 18,000 of them, a replica encoded, hashed and wrote 250 MiB for each 128 MiB
of log. The checkpointer fell behind, which stopped retention and rejoining.

| Option | Verdict |
|---|---|
| A digest tree over the slots, and files of changed slots | The cost would follow the changed slots. It changes the certificates, the fetcher, `verify`, `recover` and the standby. Not built |
| A denser encoding | The digests remain, so at best 37 of 58 bytes per order. Not built |
| Certificates of a position alone between the tables | Not needed: a scan lets a replica catch up from one peer without them |
| An interval that doubles with the table | Chosen. No format changes, and a table under 64 MiB keeps its checkpoints |

So the cost follows the log's growth on average: about half a byte of table per byte of log at most. One checkpoint still encodes the whole table. The price is disk:
retention keeps up to three intervals, which are 2 GiB each with 50,000 slots. The interval never exceeds the log's size, because `verify` expects a table after the first one.

| Full slots | Cores that `maintenance` needs at 250 MB/s | The same for `writer` | Resident memory of a replica |
|---|---|---|---|
| 18,000 | 0.42; reported as over 1 before | 0.47 | 2.4 to 3.0 GB |
| 50,000 | Certificates advanced three times in 30 s. The ratio is void, because the sample included the small orders that filled the table | 0.71 | 5.3 to 6.8 GB |

The busy machine committed only 60 MB/s in both runs, and the figures are scaled from that. The writer stores a table between two segment writes, so a table
of 700 MiB needs a disk that writes it before the buffer fills. That was not tested at the full rate.

## 10,000 sessions

**Problem.** `bench --firms 10000` had twice the p50 of 600 sessions over shared memory, with a p90 of 330 to 770 us, and four times the p50 on the network.

| Change | Evidence | Effect |
|---|---|---|
| A lane publishes one input time per link, and notes a lost slot when another link takes it | It walked a link's 3,333 slots every 20 ms, for 3.5% of each of nine lanes' time. A stalled lane delays every cut | With the next row: from 1.95 to 1.4 or 1.5 times the p50 of 600, on shared memory |
| A client visits only the sessions that have orders, a deadline or an event | It read every session each 4 ms, for 3% of the thread's time | Not timed alone |
| The generator prefetches each firm's state and histogram | A fifth of its time was cache misses | Network: 692 to 627 us |
| A lane prefetches the slots of a batch, on a link of 512 or more | Two network lanes were saturated, and each order missed the cache six times in turn | Network: 668 to 506 us under `perf` |
| Huge pages for all payload rings | The reserved heap covers 1,024 firms | 506 to 379 us, but not kept. Touching them at the start costs 1 GB, and a later fault can wait for compaction on a lane |

With those, and with the changes to [the transport](datagram-transport.md) of the same day:

| `--duration 2`; 1 s for 600 firms | 600 firms: p50, us | 10,000: p50 | The busiest firm; the median of the quieter half | Opening | View changes |
|---|---|---|---|---|---|
| Shared memory | 19.1 | 21.9 | 22.1; 23.2 | 2.4 s | 0 |
| Network | 83 | 115 | 127; 117 | 2.4 s | 0 |

A replica then had 2.0 GB resident, about 130 KiB per further session. A session with a link of its own adds 192 KiB of rings.
While one order of a batch belongs to a firm that is not direct, the whole batch is echoed and hashed twice. The quietest firm needs a second for its 16 orders.

2,000 sessions that send at once after 300 ms of silence had a p99 of 0.71 to 0.90 ms in four bursts. A single order after 200 ms took 64 to 114 us, against 15 us under load.
My guess was sleeping threads, but `idle_mode = "spin"` gave 67 to 98 us. Cold caches remain as a guess. Nothing else was tried.

## A client per firm

The regression against *R* on an EPYC machine (15 against 13 us) did not appear here, and was not removed. The profile is flat: a lane spends a quarter of its time on the sweep of 200 rings.

| Shared memory: p50, us | *R* | Now | Four lanes | Prepared acknowledgments on all links |
|---|---|---|---|---|
| 0.7M/s | 21.4 | 18.3 | | 27.8 |
| 1.5M/s | 181, 29.6 | 29.8, 31.6, 30.8 | 26.8 | 56.6 |

With 12M/s of 64 B offered for 0.25 s, it committed 5.7M/s and *R* 2.3M/s, in runs that did not alternate. The busiest firm has a seventh of the orders and
a window of 256, so the total cannot exceed 1,800 orders per commit latency: 7M/s at 250 us.

## 600 network clients

The same bound needs a latency below 1.2 ms for 1.5M/s. But the clients send about one datagram per order, and a lane pays an estimated 4 us for each, so two lanes are overloaded.
The orders then wait beyond the resend timeout, and signed resends and unpacked batches add to a lane's work. The target is missed.

| Attempt | Committed of 1.5M/s, two lanes | Four lanes | Verdict |
|---|---|---|---|
| *R* | | 0.44M/s | |
| None | 0.50M/s, with 663 closed links and 166,000 refused orders | | |
| A link pings less often while its own socket has a backlog | 0.55M/s, with no closed link or refusal | 1.21M/s | Kept. The lane had taken the replies in its own queue for lost |
| With that, one batch in flight while the latency is high | 0.61M/s | 1.49M/s at a p50 of 3.3 ms | Not kept: within the noise, and the datagrams did not fall |
| With the first, reading up to 512 datagrams per pass | 0.69M/s, and the socket dropped none instead of 42,000 | 1.08M/s | Not kept: a flood would hold the thread 16 times as long |
| The first, with [credits](flow-control.md) and the later transport | 1.10M/s. The quieter half of the firms has a p50 of 2.7 ms | | |

## 100 subscribers

100 network subscribers followed replica 0 under the standard workload, with three engines. They shared three cores, and so could not keep up.

| | Before | With them | After |
|---|---|---|---|
| Commit p50, us | 20.1 | 20.4 | 18.3 |
| Commit p99, us | 140 | 1,663 | 218 |
| Entries by which `status` showed engine 0 behind; engine 2 | 6,000 to 49,000; 12,000 to 35,000 | 47,000 to 70,000; 46,000 to 69,000 | 20,000 to 61,000; 19,000 to 60,000 |

The engines report their index with a delay, so only the difference between them counts. The higher p99 was not profiled. The run had about 30 busy threads on 25 cores.
