# The tail of an answer

**Problem.** At 1.5M orders/s the p99 of an answer was 8 to 63 ms with no known cause, and its p50 was twice Aeron Cluster's. With 5% of the cycles stolen, a gateway's p99 was seconds.
The targets are Aeron's p50, and a gateway's p99 under 20 ms for 60 s in the durable mode with that steal.

All runs are verified `slotlog bench --transport network` runs with 600 firms and logs on tmpfs, on AMD EPYC virtual machines with 32 vCPUs. An *answer* run has `--until answer --size 64`, and a *gateway* run
`--interface gateway` with the standard sizes. *Steal* is `steal_cycles --share 0.05`. Latencies are from an idle machine, where the host stole under 0.7 vCPU-seconds per run. Traces are `perf record` of
`sched:sched_switch`, `sched:sched_waking`, `page-faults` and `cpu-clock` on 24 cores of another.

## Where the time goes

One order at 20,000/s with one lane and one sender thread per replica, from timestamps at each send and receive. A `sendto` takes 4.5 us here, and a hop 5.3 us.

| Event | us | Hops | Waits for an earlier send of the same thread | The rest |
|---|---|---|---|---|
| The generator submits | 0 | | | |
| The leader's lane holds the order | 8.5 | 6.7 | | 1.8 |
| The last follower has the block and the cut | 26.6 | 4.7 | 9.9 | 3.5 |
| The last replica has all votes | 40.2 | 5.7 | 4.9 | 3.0 |
| The second replica commits | 51.4 | 4.8 | 4.6 | 1.8 |
| Its engine sends | 55.8 | | | 4.4 |
| The reader has two equal answers | **61.0** | 4.6 | | 0.6 |
| Total | | 26.5 | 19.4 | 15.1 |

So the limit of this protocol on the kernel's UDP is **26.5 us**. The medians in us, each as the middle one of three runs:

| Time since the order was due | Answer, 0.1M/s | Answer, 1.5M/s | Gateway, 0.1M/s | Gateway, 1.5M/s, six workers |
|---|---|---|---|---|
| **The generator** submits or sends | 1 | 3 | 0 | 264 |
| The leader's timestamp | | | 65 | 569 |
| The client accepts the commit | 73 | 102 | | |
| The second engine applies it | 76 | 120 | 151 | 741 |
| The firm's socket, after the durable watermark and the worker | | | 403 | 1,434 |
| **The generator** reads it | | | 12 more | 44 more |
| Answer | 89 | 157 | 420 | 1,499 |
| Answer with `--no-durable` | | | 175 | |

| Cores in use at 1.5M/s | Answer | Gateway |
|---|---|---|
| Polling threads of replicas, and of engines | 9 and up to 6 senders; 3 | 6; 3 |
| The gateway's stages; its workers, 84% in the kernel | | 4; one each |
| The generator, with its readers | 4 and up to 3 senders | As many as workers |
| Segment writers | 0.4 | 0.8 |
| Checkpointers. All three are busy for the same 40 ms of each 650 | 0.5 | 0.5 |
| The engines' output writers, over half of it SHA-256 | 0.6 | 0.9 |

**Wrong guess: that an engine's thread is nearly saturated.** Here its own work, from the ring to the history, takes about 170 ns per answer, or a quarter of the thread. The rest is system calls and polling, which shrink as batches grow.
**Wrong guess: that the durable watermark adds 1 ms.** With idle cores it adds 245 us at 0.1M/s, about the [writer's interval](durable-watermark.md#the-writers-interval), which bounds the padding.

## Why the last ones were last

| Tail | What the trace showed | Change |
|---|---|---|
| An answer's, at the start | The first 20 ms, which are 1% of a run of 2 s, had a p50 of 3 to 11 ms. The heaps of the engines' and readers' threads grew by 2,100 pages, for which glibc makes one `mprotect` each. In `bench` all of them share one address space, and waited for its lock | `bench` pads its heaps. **This gain is the generator's.** An engine in its own process still makes about 450 such calls, once |
| An answer's, later | Gaps of 1 to 3 ms in which the host did not run a vCPU. With no idle core, a writer or checkpointer also takes a polling thread's core for a time slice | None |
| A gateway's, every 650 ms | The segment writer stored a checkpoint's table for 15 to 20 ms, on all replicas at once, and the durable watermark waited | The writer now alternates 1 MiB of a table with the segments |
| A gateway's, with steal | A preempted thread waits until the kernel moves it to an idle core. But each step over 100 us made an engine spin on a second thread, so a stall raised the polling threads from 25 to 28 | The lease ends only after 100 ms without a light step. `bench` has four workers and generator threads, not six, **which is the benchmark's gain** |

## Each change by itself

The p99 in ms at 1.5M/s, in alternating runs of 2 to 8 s. *Disturbed* marks a series in which the host itself stole up to 12 vCPU-seconds per run.

| Change | Run | Without | With | Kept |
|---|---|---|---|---|
| An engine keeps its lease. Measured with a lease that never ends | Gateway with steal | 793, 240, 2,231 | 101, 32, 52 | Yes |
| The same | Answer | 6.5, 3.7, 3.9 | 6.5, 7.4, 3.3 | |
| Three workers and generator threads, not six | Gateway with steal | 793, 240, 2,231 | 29, 35, 22 | |
| Four, not six, with the lease; disturbed | Gateway with steal | 169, 1,002, 2,072 | 122, 405, 50 | Yes |
| Two, not four | Gateway with steal | 38, 24, 35 | 26, 30, 62 | No: the p50 doubles to 5.3 ms |
| Two lanes, not one, with two workers | Gateway with steal | 26, 30, 62 | 31, 21, 18 | |
| Padded heaps and preallocated histograms; disturbed | Answer | 12.0, 13.8, 6.8 | 2.3, 6.7, 4.9 | Yes |
| The same, in the first 10 ms of a traced machine's run | Answer | 10.6 | 1.3 | |
| The output writer wakes per 256 KiB, not per block | Gateway with steal | 84, 709, 17; disturbed 122, 405, 50 | 38, 24, 35; 23, 39, 221 | Yes, on weak evidence |
| The same | Answer | 1.3, 1.1, 1.4 | 0.6, 1.2, 2.3 | |
| Reno in place of BBR at the gateway | Gateway with steal | 793, 240, 2,231 | 1,351, 2,231, 1,300 | No |
| Time slices of 100 us for all threads | Gateway with steal | 793, 240, 2,231 | 367, 1,099, 359 | No |

At 0.1M/s, cuts and blocks without spacing gave a p50 of 74 us, and polling threads that do not yield 76, against 77 and 83. That is within the noise.

The lease has a cost: a state machine that falls behind gets its whole core 100 ms later than before.

## An engine's memory and rate

The example engine, with `order_driver` over shared memory. The figures are its anonymous memory.

| Run | Result |
|---|---|
| 0.1M/s for 480 s, with 48 snapshots and retention | 125 MiB after 10 s, 145 after 140 s and at 410 s, 148 at the end |
| The same for 150 s, while one engine's writes fail three times for 22 s | That engine had 343, 388 and 400 MiB at its limit, and its peers 134, 141 and 147 |
| 1.5M/s on tmpfs without retention | It held for 22 s at 230 MiB. Then the engines lagged, and had 322 to 442 MiB |
| The same with 2 GiB of retention, which reuses pages | It held for all 30 s, at 174 to 208 MiB |

So the memory levels off, and a doubling is output that waits for the disk. An engine stops applying at 256 MiB of it, and the heap keeps that high-water mark. The example writes its output with 63% of a thread at 1.5M/s.
It falls behind only without retention, when tmpfs needs ever more pages, which this virtual machine first has to get from its host. That run was not repeated on a disk.

## What stands in the way

- **Aeron Cluster's p50: missed.** An order alone takes 61 us, of which five hops take 26.5 and waiting for other sends 19.4. A replica sends to two peers in each of three rounds, and each round needs the slower one. Aeron has one such round, and needs the faster.
  The engine and the reader add 10 us, so no change to them reaches 42. That needs a sender thread per peer and fewer rounds, or a cheaper send.
- **A gateway's p99 under 20 ms with steal: missed.** The rate holds. The remaining tail precedes the leader's timestamp. After a pause of 15 ms the one lane is never idle, and the backlog takes about 25 ms more to drain,
  with a p99 of 30 to 36 ms. A slice of `steal_cycles` lasts up to 20 ms, and the kernel left a polling thread preempted for 18 ms beside five idle cores.
- **`AF_XDP` on few cores: not fixed.** On 24 cores its answer had a p50 of 1.5 ms and a p99 of 283 ms, and with `cores_per_sender_thread = 0` 0.33 and 0.89 ms. Each virtual host takes the whole machine for its own,
  so nine sender threads spin and no core is idle. These single runs preceded the sender threads' [budget for stalls](recovery-after-stalls.md#sender-threads).
