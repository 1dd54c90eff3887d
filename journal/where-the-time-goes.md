# Where the time goes

**Questions that one machine cannot answer.** Does a market's rate grow with its machines, from 4 logs on 3 to 32 on 24? At that size, where does an order's
time go, and which machines are last? What does the loss of one machine under load do?

## Method

Each machine is an 8-vCPU AMD EPYC virtual machine. A host runs four replicas and four memory nodes, with default settings and its logs on a virtual disk. There are
two client machines per three hosts, and at full size three spares. The network is a tunnel with an MTU of 60,000 that uses the machines' own cores. A TCP echo took
2.1 to 3.8 ms at the median and 6 to 13 ms at the 99th percentile. Plain TCP from one client to three hosts carried 300 to 780 MB/s. The virtual machines' hosts were
overcommitted: a machine lost 0 to 4.9 of its 8 cores as steal time, and which ones changed from run to run.

Every client runs `slotlog bench --size 64 --duration 3 --threads 4 --symbol-exponent 0.5 --firm-exponent 0` with its share of 600 firms and of the rate, against all
partitions. `bench/machine/sample_usage.py` measured each machine during those 3 s. Every run was verified, with no refused or unknown order. Each row is one run.

**The limit.** A commit needs one round trip from the client and two between the replicas: 3 x 2.1 = 6.3 ms. An order of 64 B takes about 110 B on each of three links. At
600 MB/s a client machine sends 1.8M orders/s, so 16 of them send 29M/s. The hosts' cores allow more. A load of 3 s below that rate can therefore end after 3.01 s.

## The first table: 32 logs on 24 hosts

The code is `2919bd58` with the short waits described below. 16 clients offer 5.6M orders/s for 3 s, 16.8 million orders.

| | Measured | Limit |
|---|---|---|
| Load: half, 90% and all of the clients have their last commit | 7.22, 7.45 and 7.61 s | 3.01 s |
| Verification: half, 90% and all have read the 96 replicas, from the start of the load | 28, 36 and 51 s | Not counted: it is no part of the job |
| An order: the median, and the slowest 1%, on the median client | 822 ms; 5.3 s | 6.3 ms |
| The same at 0.1M/s | 20 ms; 184 ms | 6.3 ms |

| Of 8 cores, in the first 3 s | A host | A client |
|---|---|---|
| Computing in user space, with polling | 2.0, of which 0.35 verify signatures | 1.4 |
| Sending and receiving: the kernel, with the tunnel's 0.7 | 2.5 | 1.8 |
| On disk (I/O wait) | 0.2, for 40 MB/s | 0 |
| Waiting for the virtual machine's host (steal) | 1.5 | 1.2 |
| Idle: waiting for the network and the slowest replica | 1.8 | 3.4 |
| Bytes in and out, MB/s | 203 and 93 | 45 and 216 |

**Why the last were last.** The clients end together, so they have no long tail: each waits for the slowest partitions. Those had medians of 2.2 to 4.5 s, and the four on the
best group of hosts 24 to 44 ms. The machines were busy with the wrong work. A host received five times the bytes that it stored, and sent 93 MB/s where votes take about 20.
A group whose latency passes the clients' resend timeout gets every window again, signed, and forwards it, which keeps the latency there.

| Offered | Default: half, 90% and all done; p50; p99 | With `client_resend_timeout_us = 1000000` |
|---|---|---|
| 1.6M/s | 8.43, 8.90, 9.00 s; 104 ms; 5.3 s | 3.09, 3.11, 3.68 s; 39 ms; 192 ms |
| 5.6M/s | 7.22, 7.45, 7.61 s; 822 ms; 5.3 s | 3.41, 3.45, 4.59 s; 69 ms; 587 ms |

Without resends a tail appears, and it is one slower machine: the last client lost 4.7 and 4.3 cores as steal time. Turning off view changes and datagrams as well made it
worse (4.98, 5.24 and 8.46 s at 5.6M/s), presumably because a full view then waits for a host that loses half of its cycles.

## Packets per order

The first runs, of 4 logs on 3 hosts, had a median of 70 ms at only 0.2M orders/s. My first guess was resends, but the median stayed without them. Each client sent 80,000 to 120,000 packets/s for
100,000 orders/s, with 560 B per order.

| 0.2M/s from two clients | Packets/s of a client | p50 |
|---|---|---|
| `79f3026c`, with Zipf firms | 77,000 and 112,000 | 70 and 71 ms; in another run 38 and 43 |
| The same without resends and view changes | 79,000 and 119,000 | 72 and 77 ms |
| A batch may wait a quarter of the lowest commit latency, instead of 100 us. New machines, and even firms | 83,000 and 108,000 | 107 and 169 ms; in another run 66 and 137 |
| **Also, a `wait()` with a timeout below that limit defers as `poll()` does** | 14,000 | 9.2 and 9.4 ms |
| The same with `network_path = "tcp"` | 13,000 | 12.5 and 12.8 ms |

The longer deferral gained nothing by itself, because a generator thread without a core of its own paces its orders with `wait()`, which sent every order. I could have changed only the generator. A firm's program that
paces itself in the same way would then have kept the cost. The price is a weaker promise: a `wait()` of at most 4 ms no longer sends everything.

With both changes, 0.7M/s had a p50 of 8.4 ms and a p99 of 243 ms, 1.5M/s had 33 to 40 ms, and an offer of 3M/s committed 1.68M/s.

With Zipf firms, the busiest firm was the whole tail of an overload: its window of 256 orders carries 3,600 orders/s per partition at 70 ms. The later runs therefore have even firms and uneven symbols.

## The second table: after credits and the resend fix

The code is `747bf377`, with [credits and deferred resends](flow-control.md) and [one commit thread](network-commit-time.md), on new machines. A TCP echo took 2.1 and 2.3 ms, and
plain TCP from a client carried 260 and 424 MB/s. At 340 MB/s a client, the limit for 16 clients is 16M orders/s. The machines lost less steal time than in the first table, which flatters the comparison.

| Offered | Half, 90% and all of the clients done | Limit | p50; p99 on the median client | Limit | Before |
|---|---|---|---|---|---|
| 1.6M/s for 3 s | 3.04, 3.04, 3.05 s | 3.01 s | 32 ms; 331 ms | 6.3 ms | 9.00 s; 104 ms; 5.3 s |
| 5.6M/s for 3 s | 4.06, 4.53, 4.58 s | 3.01 s | 76 ms; 2.3 s | 6.3 ms | 7.61 s; 822 ms; 5.3 s |
| 12M/s for 2 s | 3.54, 3.59, 3.60 s | 2.01 s | 417 ms; 2.4 s | 6.3 ms | |

One client's report of the last run was too large to fetch. The other 15 committed 22.5 million orders, so the market's rate to the last commit was at least 6.2M/s.

| Of 8 cores, at 5.6M/s | A host | A client |
|---|---|---|
| Computing in user space, with polling | 1.6, of which 0.1 verify signatures | 1.2 |
| Sending and receiving: the kernel, with the tunnel's 0.7 to 0.8 | 2.4 | 1.8 |
| On disk (I/O wait) | 0.4, for 61 MB/s | 0 |
| Waiting for the virtual machine's host (steal) | 0.9 | 0.7 |
| Idle: waiting for the network and the slowest replica | 2.7 | 3.9 |
| Bytes in and out, MB/s | 119 and 50 | 19 and 126 |
| Packets in and out, per second | 30,000 and 29,000 | 22,000 and 24,000 |

**Why the last were last.** The clients again wait for the slowest partitions. At 5.6M/s, two of the eight groups of hosts kept medians of 35 to 45 ms, and the two slowest had 283 ms to 1.3 s. The
hosts' steal time ranged from 0 to 3.7 cores. The verifiers' time and the 50 MB/s sent show that some signed resends remain.

**What stands in the way.** The run is within twice its limit, but an order's median is 5 times its limit at 1.6M/s, and 12 times at 5.6M/s.

- The latency follows the number of links, not the rate. 32 logs had 27 ms at 0.2M/s, where 4 logs had 8 to 38 ms at 0.7M/s. At 0.2M/s a client of 96 links already sends 29,000 packets/s, more than twice its
  orders, and its tunnel takes 0.7 of a core. A link per host instead of per replica would divide that by four; it was not built.
- A host's 168 `link` threads use 0.7 cores and wait 2 core-seconds per second in the run queue. They turned out [not to be slotlog's](long-path-packets.md).
- A commit waits for the slowest of three machines, and some lose half of their cycles.

| Scaling | 4 logs on 3 hosts | 32 logs on 24 hosts | Share of linear |
|---|---|---|---|
| First machines: the highest rate to the last commit | 1.68M/s | 2.21M/s | 16% |
| Second machines | 0.75M/s | At least 6.2M/s | Over 100% |

The second row does not show that the target of 85% is met. Its two clients lost 2.9 of 8 cores each in the small run, and one took 12 s where the other took 7. Against the best small run, 6.2M/s is 46% of linear.

## The loss of a machine

The market of the second table, with 46 million orders in its logs, took 0.2M/s for 65 s. One host was destroyed 23 s into the load.

- All 13.0 million orders committed and were verified on the three current replicas of each partition. None was refused or unknown. Afterwards the three chain digests of each of the 32 logs were equal.
- Spares took the seats of that host's four logs within 14 s. All four tolerated a fault and had three copies within 22 s.
- The slowest order of those four logs took 0.54 to 1.1 s, and that of the others 0.3 to 1.4 s, so the pause does not stand out from the machines' own stalls.
- Without any fault, `status` showed up to a dozen partitions outside a full view at a time, and at times a few as unavailable, although no order was refused. It ran on a busy client machine.
