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

### On the network

The target of 1.5 times the p50 of 600 sessions is still missed. Each pair ran within one minute, for 0.7 to 1 s, while the other cores compiled.

| Attempt | 600 firms: p50, us | 10,000: p50; p99 |
|---|---|---|
| None | 94, 132 | 161, 831; 87,556, 312,476 |
| Four generator threads instead of the default, whose lag was 4 to 42 us | 132 | 261; 4,227 |
| The scans for overdue orders search both sets of occupied slots together. Each step had searched the empty one to its end, for 4% of a lane's time. Kept | 126 | 259; 3,162 |
| Both | 126 | 420; 27,132 |

The bound is above 1: within a second most of the 10,000 firms have fewer than the 16 orders that make a firm direct, so nearly every batch is echoed, which is one more hop of
four. And each order misses the cache in the generator, the client and the lane, where the state of 600 sessions fits. A lower count for direct firms was not tried here. The sessions opened within 4 to 5 s.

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

### The batch cost

**The limit.** A batch costs a lane about 8 us: a read, a hold, and a send of 5 us for its acknowledgment. Beside 750,000 orders/s that leaves about 70,000 batches/s per lane,
where the clients sent one for nearly every order. For a fixed rate of batches, the mean wait is lowest if a firm's interval is inversely proportional to the square root of its rate.
With Zipf(1.0) and two lanes that is 0.3 ms for the busiest firm and 1.4 ms for the 20th, which has the median order. So the p50 cannot be much below 1 ms.

A client gets those intervals without knowing any rate if it sends when its orders' waiting times add up to a constant. The lane announces that constant.

| Option | Verdict |
|---|---|
| One batch in flight per client | On paper an order waits 1.5 intervals instead of 0.5, because the interval is then a queue in the lane |
| The client derives the cost from its latency | It needs a gain of about 30, so one stall of 1 ms would delay orders for 30 |
| One socket per lane, read by `recvmmsg` | It was so already |
| **The lane raises a cost while its links wait for their responses** | Chosen |

Single runs of `--client-per-firm` for 0.5 to 1.2 s, with two lanes, on 22 to 28 cores. Most had no sender threads. The rows are cumulative.

| Change | Committed of 1.5M/s | p50, ms | What the next profile showed |
|---|---|---|---|
| None | 0.62, 0.68, 0.63 | 346 to 784 | |
| The cost, and a link is flushed out of turn for 16 orders instead of 16 responses | 1.30, 0.90, 0.90 | 4.5, 173, 600 | The credit fell to ten orders, which made the batches small again |
| A quarter of the cost is added to the credit's target latency | 1.02, 1.25 | 493, 5.3 | The leader read 32 orders per pass of 40 us, so batches waited 1.5 ms in its rings |
| A pass reads 256 orders from network links | 1.49 | 1.5 | Seven runs with another rule for flushing collapsed to 0.9M/s: the leader's passes took 0.5 ms, and all batches were unpacked |
| A revocation repeats only that firm's echoes | 1.49; with that rule 0.90, 1.00 | 1.4; 72, 359 | `echo_slot` left the followers' profiles, and the leader's `handle_echo` halved. The collapse remained |
| A socket's backlog gets as much time as the rest of the pass | 1.49; with that rule 1.49 | 1.5; 2.2 | |
| All, with default settings | 1.49 | 1.2 | The quieter half of the firms waits 3 to 4 ms |

**The collapse.** The leader read 32 datagrams per pass. Once its socket held more than a failure timeout of them, it returned the followers' repeated echoes of batches that it had not read yet.
They unpacked those, and the single echoes lengthened the leader's passes further. I first blamed the clients' resends and the unpacking of stalled links, and lengthened both timeouts. Neither
ended the collapse, and neither is kept. With the socket drained, an offer of 3M/s commits 2.0 and 2.1M/s, against 1.3.

| From the final code | Committed | p50, ms |
|---|---|---|
| Clients ignore the cost | 0.89 | 8.7 |
| 32 orders per pass | 1.33 | 5.7 |
| A target of 4, 16 or 32 waiting links | 1.49 | 1.5, 1.6, 1.4 |
| A delay of up to 8 ms instead of 4 | 1.48 | 1.5 |
| Two flushes per pass instead of four; out of turn from 8 orders | 1.49 | 1.5; 2.2 |

*R* commits 0.44 to 0.71M/s of this load, so its p50 is a backlog. The 2.3 ms of the target came from four lanes on another host. What remains is the leader's send per batch, with the cost at its maximum.

## 100 subscribers

100 network subscribers followed replica 0 under the standard workload, with three engines. They shared three cores, and so could not keep up.

| | Before | With them | After |
|---|---|---|---|
| Commit p50, us | 20.1 | 20.4 | 18.3 |
| Commit p99, us | 140 | 1,663 | 218 |
| Entries by which `status` showed engine 0 behind; engine 2 | 6,000 to 49,000; 12,000 to 35,000 | 47,000 to 70,000; 46,000 to 69,000 | 20,000 to 61,000; 19,000 to 60,000 |

The engines report their index with a delay, so only the difference between them counts. The higher p99 was not profiled. The run had about 30 busy threads on 25 cores.
