# From the commit to the firm: where the time goes

**Problem.** One gateway answered 0.8 to 1.0M of 1.5M orders/s, and took 160 to 400 us at 0.1M/s. The targets are 115 us at 0.1M/s and 260 us at 1.5M/s. And the commit
took 124 us instead of 72 when engines ran.

All runs are `slotlog bench --transport network --size 64` with 600 firms, for 0.4 to 1 s, verified, without link-time optimization, on 28 cores of a 32-vCPU Xeon virtual
machine whose other four cores were compiling. The host stole up to 0.9 vCPU-seconds per run, and one binary varied by a factor of 1.7 within minutes, so only rows that
alternated compare. About 25 runs in which other processes took 3 to 7 of the 28 cores are omitted. The runs of 1.05M/s, 130 us and 2,146 us preceded that check. A thread's time is from its `schedstat` and from `perf`.

## The limit

Two threads that only echo 67 bytes on 150 loopback connections take **1.3 us for `epoll` and `recv`, and 5.1 us for `send`**, which includes the receiver's TCP input.
Reno, CUBIC, level triggering, `EPOLLOUT`, nested `epoll` sets and receive timestamps each changed that by under 0.5 us, which is the noise.

Both ends pay those 6.4 us per visit of a connection, and about 0.3 us per order. Threads that visit each connection with orders once per cycle need, for Zipf(1.0) at 1.5M/s:

| Cycle, us | 25 | 50 | 100 | 200 | 400 | 800 | 3,200 |
|---|---|---|---|---|---|---|---|
| Cores at each end, 600 firms | 7.4 | 6.5 | 5.6 | 4.7 | 3.8 | 2.9 | 1.5 |
| The same, 10,000 firms | 8.5 | 7.8 | 7.2 | 6.5 | 5.9 | 5.2 | 3.8 |

An order waits about half a cycle each for the generator's send, the worker's read and the worker's send. The native answer takes 140 us, so 260 us needs a cycle of about 60 us: 6.5 cores
at each end. With the gateway's 4 stages, the 18 polling threads of the replicas and engines, and 1.5 cores for writers and snapshots, **that is 37 cores**. On 32, four remain for each end,
and the limit is a cycle of 360 us and an answer of about 680 us.

## The stages

Differences of medians in us, from the best run with groups at 0.1M/s, and the best with all changes at 1.5M/s. The limits are estimates from the costs above. At 0.1M/s there are two workers and two generator threads. At 1.5M/s there are four of each and one lane, which leaves as many spare cores of 28 as two lanes do of 31.

| Stage | 0.1M/s | Limit | 1.5M/s | Limit with four threads | What it waits for at 1.5M/s |
|---|---|---|---|---|---|
| The generator's send begins | 0.3 | 0 | 222 | 180 | Its sends to other connections |
| The leader's timestamp | 39 | 18: a send, a read, three datagrams | 144 | 60 | The worker's pass, the order thread's, the lane's |
| The second engine has applied it | 50 | The rest of the [commit](datagram-transport.md) | 94 | 60 | The commit, and delivery threads that share a core with their engine |
| The firm's socket | 15 | 9: a datagram and a send | 272 | 180 | The worker's sends to other connections |
| The generator has read it | 9 | 3 | 33 | 15 | At most four sends |
| **Answer** | **114** | | **766** | | |
| Answer, p99 | 537 | | 4,620 | | Time slices and the host's stalls. The busiest firm catches up last, by one session window per round trip |

At 1.5M/s the workers and the generator are never idle, and spend 87% and 85% of their time in system calls. They exchange 950,000 segments per second, which is 8.4 us of a
thread per segment. So **the generator is a third of the result**, as the gateway's workers are, and for the same reason. At 0.1M/s its two lags are 8% of it.

## Attempts

| Change | 0.1M/s, p50 | 1.5M/s |
|---|---|---|
| None: seven workers, one order thread | 297; with one lane 167 | 0.98M and 1.05M/s answered; with one lane 1.39M/s |
| Only as many workers and generator threads as have a core | 130 | p50 2,146, with 4 + 4 |
| An order thread per group, against one | 119, 114, 119 against 128, 128, 132 | With one lane, p50 668, 1,155, 1,303, 1,090 |
| A worker reads after four sends, or half as many as it has read, against sending everything first | 132, 138 against 177, 155, in a noisier period | 954, 872 against 1,303, 1,090 |
| The same with as many sends as reads | | 946, 1,155 against 1,155. A long pass collects the reads for the next long one |
| Sender threads, which found no free core, against none | | 8,716 against 766 |
| One thread per replica, which frees nine cores, for 6 + 7 | | 1,581, and a p90 of 94 ms |
| Delivery on the ordering thread, for 6 + 5 | | 1,286. The commit loses more than the TCP ends gain |
| All that was kept, with default settings, against none | 181 against 297; with one lane 151 against 167 | 1.49M/s with a p50 of 2,408, against 0.98M/s; with one lane 1,188 against 5,866 |

The last row has 28 and 30 polling threads on 28 cores, as chosen for a host of 32.

- The one order thread spent 500 ns per order, and 35 us per pass on six datagrams and their acknowledgments. At 1.5M/s it fell behind, its sessions signed their
  resends, and it never recovered. A group's thread has half of the orders and only its own lane's links, so the replicas have no more links than before.
- A user's firm can change, and with it its group. So a login is announced to the other groups, and one set under a mutex gives a user at most one session.
- The reads and sends of a worker were a wrong guess of the first design: "one `recv` each, then all sends" makes each order wait for 250 us of sends.

## The split of the cores

These runs followed the removal of the delivery threads. They lasted 0.6 s, on 26 to 28 cores. At 1.5M/s an engine still has two busy threads, so a replica takes its lanes and three cores.

| 1.5M/s: lanes; workers + generator threads | Busy threads | p50, us |
|---|---|---|
| 2; 4 + 4, before that removal | 30 | 2,736 |
| 2; 4 + 4 | 27 | 1,729, 1,401 |
| 2; 5 + 5 | 29 | 2,212, 2,507 |
| **1; 4 + 4** | 24 | 791, 872; later, with nothing to compare, 1,532, 1,352 |
| 1; 5 + 5 | 26 | 1,270, 905 |
| 1; 4 + 6, and 6 + 5 | 26, 27 | 1,122, and 1,139 |
| 1; 6 + 7 | 29 | 1,843 |

With fewer than four spare cores, the writers displace polling threads, and an engine's two threads share a core. That costs more than another worker gains. So `bench` leaves four, and takes one lane if the TCP ends need the cores.

| Attempt | With it | Without it | Verdict |
|---|---|---|---|
| One thread per group for orders and output, whose two cores go to the TCP ends; 1.5M/s | 3,097; with one lane 1,614 | 2,212; 1,270 | The thread's pass holds up both directions |
| The same at 0.1M/s | 185 | 159 | A hand-over costs less than waiting for the other direction's system calls |
| Every second send goes to the connection with the most output | 750, 864, 840 | 1,270, 905, 872 | Within the noise, and the 300th firm waited 9 to 38% longer |
| 16 sends per pass instead of 4 | 1,679 | 1,401 | |
| One group, at 0.1M/s | 151 | 159 | Within the noise |
| Sender threads, at 0.1M/s | 428; with one lane 247, 264; with one group 179, 206 | 146; 159 | They shared cores with the other threads: the p99 was 2.4 to 3.7 ms, against 0.6 to 0.9 |

None is kept, and both targets are missed. At 0.1M/s the best run had 45 us to the leader's timestamp, 77 us from there to the second engine, and 24 us back to the firm. So the commit is over half of it.
At 1.5M/s the [limit](#the-limit) with four threads at each end is 680 us.

## Why engines slowed the commit

They took the cores of the [sender threads](../docs/internals/links.md#sender-threads), which gain 30 us and need nine. Single runs at 0.1M/s, p50 in us:

| Lanes | Sender threads | Commit without engines | Cores | Commit with engines | Answer | Cores that it needs |
|---|---|---|---|---|---|---|
| 4 | Yes | 74 | 27 | 187 | 465 | 37 |
| 2 | Yes | 65 | 20 | 81 | 128 | 30 |
| 1 | Yes | | | 66 | 80 | 26 |
| 2 | No | 97, 89, 106 | 11 | 100, 98, 88 | 114, 109, 97 | 21 |

While every polling thread has a core, engines cost the commit nothing, and the answer follows it by 9 to 14 us, where one datagram takes 6. At 1.5M/s it follows by 12 to 35 us.
The rest of the gap to Aeron Cluster is the commit's.

## What stands in the way

- **1.5M/s in 260 us:** about five more cores, or firms on other hosts, where a send also does not run the receiver's TCP input. The workers use plain sockets, so a user-space TCP library can be preloaded. Neither is measured.
- **Three polling threads per engine** (delivery, applying and output) do 0.9 cores of work at 1.05M/s. When cores are short, the kernel puts two on one core, with 15,000 to 25,000 switches per second.
