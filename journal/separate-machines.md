# Running on separate machines

The current figures are in `docs/performance-machines.md`; those of `587a8ef` are in that commit's version of the page. This entry has the method and the failures.

## Method

Two sets of AMD EPYC virtual machines behind a user-space tunnel: three replicas (8 vCPUs), three memory
nodes (2), and four clients (4) at an MTU of 60,000; then the same with two clients at an MTU of 1500.
Each host got only its bundle from `init --hosts --memnode-hosts`. The program was built elsewhere and
copied, because the hosts reach no package mirror, and files were moved without `scp`. So the deployment
page's `make build`, `scp` and `ssh` lines were not run there.

- The round trip is a 64-byte UDP echo. The link limit is plain TCP on all client-replica and
  replica-replica paths at once, compared with the interface counters during the benchmark.
- During faults, one client ran `bench`, which verifies every order. Another ran three `submit`
  processes through `tests/cluster/harness`, whose checker compared their record with the whole log of
  each replica. The disk faults used `bench` alone, with 4 KB orders so that the buffers filled.
- A power loss kills the processes and drops unsynced writes, and we then removed `/dev/shm` files. The
  three replicas lost power together, and the three memory nodes within a second of them.

| Run | Log entries | Result |
|---|---|---|
| Two leader power losses, five partitions, two pauses, clock steps on two leaders | 1,378,510 | No violation |
| Leader replaced, two leader power losses, a blank memory node, a one-way partition | 667,022 | No violation, no refusal, longest gap 257 ms |
| Slow disk and full disk, each on the leader | 360,673 | Verified, no refusal, longest gap 85 ms |
| Three total power losses with `durability = "disk"`, one in a pair view | 294,313 | No violation, no operator |
| Total power loss with the default, then `recover` | 92,341 | Refused. Recovery kept all 13,040 recorded acknowledgments, which the mode does not promise |

## What failed

### View changes when load arrived

Idle and at 50,000 orders/s there were none. With 600,000 to 1,200,000 offered, more than the link
carries, there were 4 to 9 per run. A plain UDP echo showed why: its round trip went from 4 ms to peaks
of 74 ms, and the leader had 2 MB in each socket. The timeout was 30 ms, and only a pong can raise it,
but the pongs were in those queues. In a rack the 1.5 ms floor is about 75 round trips; here the timeout
was 8.

| Floor of the timeout | Timeout | View changes as 1 to 4 clients offer 200,000/s each |
|---|---|---|
| 1.5 ms | 30 ms | 5 with four clients (no other step was run) |
| 64 x the lowest round trip | 59-108 ms | 0, 0, 5, 8 |
| 256 x (the lowest round trip - 100 us), at most 250 ms | 150-250 ms | 0, 0, 0, 0 |

The wrong guess was that the lowest round trip is near the median: it was a third of it. The lowest is
still the right input, because neither load nor a liar can raise it. Subtracting 100 us leaves shared
memory and loopback exactly as they were. The price is failover on this network: about 250 ms instead of
about 50 ms, and the censorship and probation timers grow with it. One replica had been replaced between
the last two rows, so the network was not identical.

### Refusals with two healthy replicas

Clients refused 16 to 62% of those orders, because a view change on a saturated link took 160 ms and the
grace period was a fixed 80 ms. It is now at least 24 times the client's lowest commit latency. This
change was not measured alone. With the second row above, refusals remained only at four clients.

### Failover sometimes took two timeouts

Three of eight single failures took 480-575 ms, and clients refused orders. Replica A found the leader
silent and asked B for a view. B, a few milliseconds from the same finding, doubled its timeout, so the
dead leader stayed its preferred partner for another 250 ms. A backoff now applies to a peer only from
its next pong. All seven single failures since took at most 276 ms, with no refusal.

### A spurious view change after a start

A replica that started last joined the full view before its first ping on a new link, and at once
suspected that peer. A ping interval of 60 ms made this common: it showed in three of the five starts that
we examined. Silence now counts only half a timeout after the view's start, which the peer signed.
Six staggered starts afterwards had no suspicion. The fault runs preceded this last change.

### Operations

- After a total power loss, `status` said only "waiting for two memory nodes". It now advises `recover`.
- `recover` on one host took the other replicas for empty. Run on each host, it would have started three
  logs under one generation. It now refuses a missing directory when the replicas have different hosts,
  and a cluster test follows the documented procedure.
- A replaced host lost power 15 s after its installation and returned with an empty `cluster.toml`,
  because `cp` does not sync. It refused to start, so that run's check of its log failed. The page now
  says `sync`, and the second row of the table is the same scenario with it.

## The second campaign

The same method at an MTU of 60,000, after the second link design. Three runs of each figure.

| Run | Log entries | Result |
|---|---|---|
| Two leader power losses, four partitions, two pauses, clock steps on two hosts | 542,861 | No violation |
| Leader replaced by an empty machine | 357,096 | No violation, no refusal |
| Slow disk, and then a full disk on the new leader | about 590,000 | Verified by `bench`. The first replica had not caught up, so this was a double fault: 3.4 s of refusals. The full disk alone: a gap of 28 ms |
| Three total power losses with `durability = "disk"`, one in a pair view | 168,231 | No violation, no operator |
| Total power loss with the default, then `recover` with `--export` and `--import` | 6,355 | Refused. Recovery kept all 6,352 recorded acknowledgments |

Bundling cut a follower's traffic per 64-byte order from 470 to 385 bytes.

## The third campaign: lanes, at an MTU of 1500

The tunnel is limited by packets. 600 separate `Client`s on one machine reached 5,800 orders/s with a p50 of 8 s, and 100 reached
42,000, so the fault runs used 30. A script started a new cluster every 20 s, one per adversary behavior and role. Two of the
112 runs reached the end of their 20 s while verifying, and were repeated with 30 s. `foreign-sessions` never misbehaved as a
follower. After [silence stopped counting as evidence](stalls-and-retries.md#silence-is-not-evidence), no run refused an order.

### Lanes cost packets

At 50,000 orders/s a replica sent about 100,000 TCP segments per second, against 55,000 for `587a8ef` or with one lane. Echoes
and blocks are at most 8 us apart, so each lane sends one for almost every order. A wider spacing on long paths, in single runs
whose round trips drifted between 1.2 and 4 ms:

| Spacing | p50 at 50,000/s, ms | p99, ms |
|---|---|---|
| As committed | 14.2, 24.0, 20.1 | 127, 125, 160 |
| Commit latency / 48 | 11.3, 17.7 | 83, 115 |
| Commit latency / 16 | 12.7, 13.0 | 27, 31 |
| Round trip / 8 | 14.9 | 50 |
| Round trip / 4 | 15.8 | 43 |
| Round trip / 10 | 14.6, 14.9 | 96, 28 |

It did not raise the highest rate, and later runs of the committed code had a p99 of 25 to 65 ms, so the gain is uncertain.
It also made three `LatencyBound` scenarios fail, for a reason that was not found. It is in `experiments/long_path_spacing`.

### View changes near the link limit

They are back. The delay threshold is eight round trips of the ordering link, but orders queue in the lanes' links, and a saturated
network does not count as overload. A pair then forwards orders and the third replica catches up, both over the same full link.
At 200,000 orders/s from one client, the default had 2, 2 and 3 view changes and a p99 of 135 to 207 ms. With
`minimum_failure_timeout_us = 1000000` there were none, and the p99 was 51 to 123 ms. This is not fixed.

## Open

- Near the link limit, one run of twelve replaced a leader for being persistently slow.
- While plain TCP streams saturated every path to measure the link limit, one ping went unanswered for
  250 ms and caused a view change.
- Nothing limits what a client queues but its sessions' windows, so overload shows as seconds of latency.
  Signed resends and repeated echoes then add traffic to a full link.

## One log before batches

These figures are from AMD EPYC virtual machines, set up as in [deployment.md](../docs/deployment.md) with
default settings: three replicas (8 vCPUs each), three memory nodes (2) and up to eight clients (4). The
log is on each replica's virtual disk. The network is a tunnel with an MTU of 1500 that uses the
machines' own cores, so packets are costly, and speeds vary by up to a factor of two between machines and runs.
Runs of commit `0db5b69`, which lacks [direct firms](../docs/internals/protocol.md#direct-firms) and prepared acknowledgments, alternated with
`587a8ef`, each on a new cluster. A cell is the median of three runs, with the worst in
parentheses. Every acknowledged order was verified.

### Latency

`slotlog bench DIR --firms 100 --size 64 --duration 3 --rate R` from one client, in ms:

| Orders/s | p50 | p99 | p50 of `587a8ef` | p99 of `587a8ef` |
|---|---|---|---|---|
| 1,000 | 7.6 (8.1) | 15 (15) | 7.0 (7.8) | 13 (15) |
| 10,000 | 9.6 (9.9) | 17 (17) | 8.0 (8.1) | 15 (16) |
| 50,000 | 13.0 (15.3) | 61 (65) | 9.8 (12.1) | 19 (27) |

A commit needs one round trip from the client and two between replicas. Measured with a TCP echo during the runs at
1,000 orders/s, these add up to 4.8 to 6.9 ms, and the p50 is 1.14 to 1.20 times that. Under load, four lanes send
up to twice as many packets as `587a8ef`, which this network turns into latency.

A session has at most 256 orders and 64 KiB outstanding. At 15 ms per commit, one session therefore
carries 17,000 small orders or 1,000 4 KB orders per second; a busier firm needs more sessions.

### Throughput

Each client offers 64-byte orders for 3 s, evenly over 120 firms (`slotlog bench DIR --trace FILE`): 300,000 per second
from one client, or 600,000 from all together. The rate is the highest over 2 s on the median replica. The last column is
one run of plain TCP from the same clients to one replica.

| Clients | Commits/s | View changes | Commits/s of `587a8ef` | Busiest replica receives | Plain TCP |
|---|---|---|---|---|---|
| 1 | 278,000 (219,000) | 7 (10) | 303,000 (303,000) | 62 MB/s | 64 MB/s |
| 2 | 399,000 (312,000) | 12 (16) | 502,000 (490,000) | 92 MB/s | 220 MB/s |
| 4 | 388,000 (387,000) | 17 (18) | 468,000 (468,000) | 93 MB/s | 216 MB/s |
| 8, two runs | 282,000 and 265,000 | 30 and 22 | 343,000 and 312,000 | 103 and 79 MB/s | 181 MB/s |

**Near the network's limit, the cluster changes views without a fault,** because most firms' orders then exceed the
[delay threshold](../docs/internals/liveness.md). Nothing was refused. `587a8ef` had at most two view changes per run, and refused up to
165,000 orders of a client when there were eight.
With `minimum_failure_timeout_us = 1000000`, single runs with two and four clients had no view change, and committed 513,000
and 484,000 orders per second.

In a later series of three alternating runs, commit `d585b4f` with direct firms and prepared acknowledgments gave these medians:

| Measure | `587a8ef` | `0db5b69` | `d585b4f` |
|---|---|---|---|
| p50 at 1,000, 10,000 and 50,000 orders/s, ms | 8.4, 7.3, 12.3 | 8.5, 12.1, 19.0 | 7.1, 11.5, 18.7 |
| Commits/s from two clients; view changes | 545,000; 0 | 411,000; 13 | 428,000; 6 |
