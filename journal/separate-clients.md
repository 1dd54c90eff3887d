# 600 separate clients

**Problem.** The requirements have 600 independent firms. With a `Client` each, a commit took 1.5 times as long as with shared ones over shared memory, and over 2 ms on the network.

All runs offer 1.5M orders/s for 2 to 5 s on a 32-vCPU AMD EPYC virtual machine, with the logs on tmpfs, and were verified. Unless a table says otherwise, they had 24 cores and no
link-time optimization, while the other cores compiled. Equal runs differed by a third, so variants alternated every 50 to 200 ms within one run. Identical variants then differ by 3%.
`experiments/separate_clients` has the trace and the variants.

## Where the time goes

Medians since an order's scheduled time, in us, from timestamps on every 32nd order. The first and the last rows are the generator's.

| Event | Shared memory: shared `Client` | One per firm | With prepared acknowledgments | Network: one per firm | With sender threads, 8 generator threads |
|---|---|---|---|---|---|
| `submit()` | 0.2 | 0.3 | 0.4 | 10 | 61 |
| The batch leaves the client | 0.7 | 0.6 | 0.6 | 686 | 877 |
| The first; the last replica has read it | 1.6; 2.0 | 1.9; 3.0 | 2.0; 3.1 | 734; 877 | 934; 1,112 |
| The last has built its block | 3.3 | 4.9 | 5.1 | 955 | 1,182 |
| The deciding replica acknowledges | 8.8 | 12.3 | 11.4 | 1,130 | 1,280 |
| The generator polls that client, which accepts | 9.9 | 13.7 | 12.8 | 1,384 | 2,722 |
| The generator records it | 10.2 | 14.4 | 13.4 | 1,391 | 2,753 |

**Shared memory.** The generator's own polling is about 1 us of 14. The 4 us over the shared `Client` are 2 for the additional message delay of committed acknowledgments, and 2 for
longer passes of the lanes: a record and an acknowledgment per order, and a sweep of 200 rings, which with its cache misses is 30% of a lane's samples. The limit is
[3.6 us](commit-path-speed.md#what-is-left).

**Network.** Half of the median is the client's deferral, which the lanes ask for because they are saturated. The slowest 1% are the quiet firms, at the deferral's cap of 4 ms. After a stall they are
the busiest firm's backlog: with 215,000 orders/s and a window of 256, it falls behind whenever a commit takes over 1.2 ms.

| Lane 0, about 75,000 batches/s | Share | us per batch |
|---|---|---|
| The kernel: one send, which on loopback includes the receiver's softirq, and one read | 51% | 6.8 |
| Links and rings, mostly cache misses on 300 links' state | about 25% | 3.3 |
| AES-GCM. Its key schedule is computed once per 4 million packets, so this is cache misses too | 3% | 0.4 |
| The orders themselves | about 20% | 2.7 |

**Roofline.** A batch is six datagrams, at about 8 us of both ends' time each. The 20 cores that the ordering threads, the orders and the writers leave could so carry 400,000 batches/s
if they were never idle. With Zipf shares, a cost *C* gives about 22,000 / sqrt(2*C*) batches/s, and the median order waits sqrt(*C* / 24,000) s. So the deferral cannot be under 0.25 ms on one
machine, or 0.35 ms at 70% utilization, beside 0.1 ms for the commit. On separate machines the clients' half of that work, and the receivers' softirqs, leave the replicas' cores.

## Changes

| Change | By itself |
|---|---|
| Prepared acknowledgments on many shared-memory links. The `CommittedThrough` of a quiet link waits 100 us longer | 13.2 to 11.7 us, 14.7 to 13.3, 12.1 to 11.0. With 20 us 12.0, with 1 ms 11.6. At 3M/s nothing: 19.3 and 19.7 |
| A liveness report without news travels with the next acknowledgment. [Not kept](bugs/bug-reports-fill-slow-links.md) | 1.27M to 1.13M datagrams/s, in one pair of runs. No clear gain in latency |
| A poll that only defers a batch makes no system call | 782 to 741 us, at a fixed cost |
| Idle sender threads send the acknowledgments | See below |
| The generator has 13 threads of 32 cores instead of 10 | See below. This is the generator's gain |

The last two gain only together. On an idle machine with 32 cores and link-time optimization, in three alternating rounds of 2 s:

| Build | Generator threads | p50, ms | p99, ms | The busiest firm's p50, ms | The generator's lag, us |
|---|---|---|---|---|---|
| `c7e7e6e6` | 10 | 2.74, 2.70, 2.38 | 17, 25, 24 | 1.4, 1.2, 1.2 | 15, 12, 13 |
| | 13 | 2.77, 2.28, 2.67 | 53, 14, 51 | 2.4, 1.4, 17 | 6, 5, 6 |
| The first three changes | 10 | 2.93, 2.57, 1.17 | 28, 17, 15 | 5.5, 1.6, 0.6 | 12, 13, 3 |
| And the sender threads | 10 | 2.38, 2.06, 1.56 | 16, 13, 9 | 0.4, 0.4, 0.3 | 54, 36, 38 |
| | **13** | 1.25, 1.35, 1.16 | 11, 22, 10 | 0.5, 0.5, 0.4 | 9, 10, 14 |
| The same with three lanes | 10 | 1.73, 2.24, 1.55 | 9, 10, 8 | 0.3, 0.4, 0.4 | 44, 60, 38 |

**Wrong guess: that the lanes were the only limit.** Once the sender threads took their sends, the lanes lowered the batch cost until the generator's threads were saturated instead, and
an acknowledgment waited 1.4 ms for its client's poll. That is also why [sender threads for responses](datagram-transport.md#attempts-at-the-latency) once seemed to gain nothing.

The sender threads take these requests only while their peers' bundles have none, and the queue activates no thread. So it needs no further core, and without active threads a lane sends as before.

On that machine, shared memory had a p50 of 18.6, 21.4 and 20.4 us with `c7e7e6e6`, and 15.4, 23.4 and 14.3 us with prepared acknowledgments.

## Result

Three alternating rounds on the idle machine, with default settings. The later build, `49098b09`, also has other changes of the same day. The host stole 6.5 and 0.6 vCPU-seconds from its second and third
round, and 7.4 and 0.2 from those of `c7e7e6e6`.

| p50 / p99, us | `c7e7e6e6` | `49098b09` |
|---|---|---|
| Network, a `Client` per firm, 10 s | 2,474 / 219,152; 3,031 / 476,054; 1,712 / 7,963 | 995 / 4,817; 1,319 / 54,788; 905 / 4,882 |
| Shared memory, a `Client` per firm, 10 s | 22.7 / 602; 21.6 / 226; 17.3 / 153 | 20.6 / 208; 19.8 / 206; 18.6 / 169 |
| The standard workload, 4 s | 14.3 / 226; 14.8 / 94; 11.6 / 81 | 14.4 / 98; 12.1 / 103; 11.6 / 82 |

## What stands in the way

- **Shared memory misses 0.65 times the p50.** Prepared acknowledgments give 0.9 within one run. The target is below the 9.9 us of a shared `Client`, of which 5.5 are the ordering threads' rounds.
- **The network's p99 cannot be under the deferral's cap of 4 ms.** A stall raises it far beyond that, by the busiest firm's backlog.
- **The network's gain needs active sender threads,** and those [sleep on a host that steals cycles](recovery-after-stalls.md). While the host stole 10 to 33 vCPU-seconds from runs of about 8 s on 24 cores, neither build
  carried the load. `c7e7e6e6` committed 1.28, 1.29 and 1.38M/s at a p50 of 3, 92 and 7 ms, with 16, 33 and 10 vCPU-seconds stolen. `49098b09` committed 1.30, 1.29 and 1.19M/s at 57, 75 and 93 ms, with 31, 30 and 20.
  The last run was profiled. Two more pairs had 1.45 and 1.35M/s at 10 and 16 ms, against 1.41 and 1.31M/s at 6 and 7 ms. One pair over shared memory had a p50 of 23 us with 22 vCPU-seconds
  stolen, against 856 us with 32. Whether the added records of prepared acknowledgments contribute to that was not isolated.

## Attempts that gained nothing

| Shared memory, against 11.5 to 13.1 us in the same run | Change, us |
|---|---|
| A pass sweeps half; a quarter of the rings | +0.4; +0.6 |
| Prefetch the next record of the last 16 links; the link and its session when a ring has data | +0.2; +0.5 and -0.3 |
| Four requests per pass, not 32; no sweep in a pass with other input; no maintenance in idle passes | +0.4 and -0.4; +0.1; -0.2 |
| A client keeps two batches in flight, not four; one | +0.3 and -0.4; 0 |
| Cached stores for responses; for requests; for both | +0.3; -0.2; +0.7 |
| No spacing of blocks; twice the spacing | -0.2; +0.3 |
| Four lanes, on the idle machine | 16.1, 22.4, 16.2 against 15.4, 23.4, 14.3 |
| Ten generator threads, not six, there | 16.1, 22.7, 15.4 |

| Network | Result |
|---|---|
| A lane flushes 12 links per call, not 4 | 1.4 to 2.4 ms: the cost falls further, and the generator saturates |
| The generator polls 16 or 64 clients per pass, not 4 | 733 and 766 us against 741 |
| A lane keeps its last send of a pass for itself | 1,401 against 1,376 us |
| Only two replicas acknowledge at once | Not built. It saves one datagram of six, and lets a liar delay two thirds of the firms by milliseconds |

## 2,000 busy clients on a third of a core

`test_replicas_on_one_core_serve_2000_clients` still fails. At 13 us per batch, such a replica handles 25,000 datagrams/s. One report per client every 20 ms would be 100,000, and even
one every 200 ms is 10,000. While commits are late, each client also probes, pings over TLS and signs resends. These runs had reports 200 ms apart, and are one each, on a busy machine:

| Switched off | Refused | Longest wait, s | Committed per second in the last half | Their p50, s |
|---|---|---|---|---|
| Nothing | 412,109 | 6.6 | Not recorded | |
| Pings, and resends within 2 s | 687 | 9.8 | 0 to 15,000 | 0.2 to 1.0 |
| Pings, and probes within 200 ms | 12,008 | 10.2 | 0 to 24,000 | 0.7 to 0.9 |
| All three | 0 | 8.1 | 0 to 36,000 | 0.5 to 0.6 |

So no single mechanism is the cause, and without all three the waits still exceed the test's 1 s. The socket drops datagrams, and nothing limits the batches of all clients together:
the batch cost defers a batch for 4 ms at most, where this replica needs over 100 ms. A fix has to let a lane slow batches, probes, pings and resends alike.
