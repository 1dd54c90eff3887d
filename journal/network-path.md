# The network path with lanes

Lanes multiplied the links: one per lane between replicas, and one group of three per lane in a client. The
targets were half of `587a8ef`'s median at 1.5M orders/s, 8M orders/s, and 1.5M orders/s from 600 separate
clients. The first design, which the sections up to "The client's cost" describe, **missed all three.**
[Bundles](#bundles) and the sections after it describe the second. [network-link.md](network-link.md) has the earlier ones.

All figures are from 32-vCPU AMD EPYC virtual machines over loopback, with 64 B orders, journals on tmpfs and
verified runs of 1 to 1.5 s of `slotlog bench --transport network`. They are single runs unless a cell lists
several, and each table is from one machine.

## Result of the first design

Three alternating runs on one machine, with default settings. The code is `e42e58d` before its rebase onto
the new liveness policy:

| | `587a8ef` | Lanes and this design |
|---|---|---|
| p50 at 0.1M/s (us) | 92, 83, 81 | 124, 120, 110 |
| p50 at 1.5M/s (us) | 367, 222, 218 | 214, 220, 230 |
| p99 at 1.5M/s (ms) | 25, 22, 14 | 1.8, 13, 7.9 |
| Committed when offered 6M/s (M/s) | 2.37, 2.78, 2.53 | 2.59, 2.54, 2.62 |
| Shared memory, p50 at 1.5M/s (us) | 20, 16, 14 | 16, 15, 17 |

At low rates lanes are slower, probably because clients and lanes send to one replica after another, where
`587a8ef` had a sender thread per link. The highest rate is limited by lane 0, which has 34% of the orders.

## Roofline

CPU time per 200 B datagram, in a loop on one thread:

| Call | Time (us) |
|---|---|
| `send`, connected | 5.0-5.1 |
| `sendto`, unconnected | 5.6 |
| `sendmmsg` of 16, unconnected | 5.5-5.6 |
| `recv`, and a second one that finds the socket empty | 1.3 |
| `recvmmsg` of 16 | 0.87 |
| `recv` of an empty socket; `recvmmsg` of one | 0.51; 0.64 |

A send on loopback includes the receiver's whole network stack. Its profile is flat: no kernel function takes over 4%.

- **Latency.** Six hops of a send and a receive are 35 us. Without sender threads, the client's third replica waits
  for two more sends and the leader's second follower for one: 50 us before any order is handled.
- **Load.** A lane or client thread makes three or four sends per pass, about 20 us, so each hop also waits for half
  of a pass. At 1.5M/s the kernel takes 48% of a lane and 55% of a client thread and of the ordering thread.
- **Cores.** Moving every send to another thread takes about 50 spinning threads with four lanes. 22 are in use
  without any.
- **600 clients.** An order that shares no packet costs six sends and six receives, about 40 us. With Zipf shares and
  a packet per firm and millisecond at most, 1.5M/s is about 430,000 such orders a second: 17 cores of kernel time,
  beside the 15 threads of the replicas. A replica's share is 6.5 us per such order, plus about 0.75 us per order.

So fewer message delays, or kernel bypass, are the remaining levers. (The second design found another, fewer sends.)

## Threads and pacing

The p50 at 1.5M/s in us, with the earlier link layer. `587a8ef` had 189, 226 and 259.

| Lanes | Generator threads | Sender threads | Other | p50 |
|---|---|---|---|---|
| 4 | 3, each with several lanes | First come, first served | Receiver threads | 272 |
| 4 | 4, one lane each | The same | Receiver threads | 234 |
| 4 | 4 | None | | 230 |
| 4 | 4 | None | No pacing | 206 |
| 4 | 4 | Ordering links | | 206 |
| 4 | 4 | Ordering links | No pacing | **191** |
| 4 | 4 | Ordering links | Receiver threads | 224 |
| 4 | 4 | Ordering links, and 4 of the clients' 12 | | 220 |
| 2 | 2 | Ordering and client links | | 326 |
| 2 | 2 | The same | No pacing | 301 |
| 2 | 2 | Ordering and lane links | | overload |
| 1 | 2 or 3 | All | | overload at 1.2-1.4M/s |

- **Pacing is deleted.** It lost in every pair. A sender's own system call is pacing enough.
- **Receiver threads are deleted,** and with them the queue that copied each packet twice more.
- **Sender threads serve ordering and client links only,** and none runs where most polling threads would go without.
  A second machine, with the new sockets, agreed: 232 us with ordering links only, 268 with none, and 268 with 4
  of the clients' 12 as well (`587a8ef`: 202, 255, 395).

**Wrong guess:** that fewer lanes would free enough cores for sender threads everywhere. One lane saturates at
1.3M/s on these machines.

At 0.1M/s, one client thread with four lanes was the worst case: 249 us against 80 for `587a8ef`, because only 4 of its
12 links had a sender thread. A sender thread now serves all of a polling thread's links to one node, which gave
153 us on the second machine (`587a8ef`: 83-95). One generator thread per lane gave 127-129 us, and is the default.

## Many connections

An acceptor had a connected UDP socket per link, all on one port. Linux 6.1 searches those linearly for each
datagram, each needs its own `recv`, and so only 64 single firms got one. The rest used TLS, at about twice the cost.

| Option | Verdict |
|---|---|
| An ephemeral port per link or thread | Not built: firewalls that open only the documented ports would silently force TLS |
| One socket per accepting thread on the same port, selected by an `SO_REUSEPORT` filter on the packet's first byte | Chosen. 0.87 us per datagram instead of 1.3 plus `epoll`; a reply costs 0.55 us more |
| The same for dialers | Not built: a connected send is cheaper, and receive offload would merge packets for different lanes into one datagram, which only one socket gets |
| `sendmmsg` for acknowledgments | Dropped: it saves 1-2% (table above) |

A transport acknowledgment in its own packet would double an order's cost, so a single firm's link delays it by
8 ms, and repairs after 20 ms. With a 5 ms repair timeout, overloaded links fell back to TLS (libssl was 3-4% of the
profiles).

With `--client-per-firm`, 600 firms held 0.1M/s at a p50 of 247 us and 0.3M/s at 954 us. Offered 1.5M/s, they committed
0.55M/s from 10 generator threads and 0.84M/s from 14. A lane's pass then sends to 150 firms, which takes a
millisecond, and the busiest firm's window of 256 orders allows it only 256 per round trip. So a lane now
sends to four quiet firms at a time, and at once to any with 16 responses.
On a third machine:

| Offered | Generator threads | Sends to all firms: p50, committed | Four at a time |
|---|---|---|---|
| 0.3M/s | 10 | 889 us, 0.30M/s | 872 us, 0.30M/s |
| 0.8M/s | 10 | 5.1 ms, 0.80M/s | 3.9 ms, 0.75M/s |
| 1.5M/s | 14 | 304 ms, 0.95M/s | 4.7 ms, 1.12M/s |

It helps only in overload, where the other firms no longer wait as long as the busiest.

## Linux 6.1

After an outage TCP waits for its retransmission timeout if its congestion window is full of lost segments. Only
Linux 6.15 lets a socket lower that below 200 ms.

| Option | Verdict |
|---|---|
| Hold data back and send small segments, to trigger fast retransmission | Not built: the first repair fills the window before the outage can be known |
| Probe during a suspected stall, and repeat the stream's slots as datagrams | Chosen. Slots are idempotent, so the late TCP copy is harmless |

The longest commit gap with five outages of 30 ms and `TCP_RTO_MIN_US` refused, on a busy machine, before lanes:

| Orders/s | `587a8ef` | With the bypass |
|---|---|---|
| 3,000 | 45 ms | 51 ms |
| 30,000 | 31 and 244 ms | 40 and 35 ms |
| 100,000 | 253 ms | 60 ms |

With `network_path = "tcp"`, or UDP blocked, the 200 ms remain. Each packet now also carries its sender's window,
which follows the receive buffer that the kernel granted.

## The client's cost

One generator thread on shared memory, on machines without AVX-512, committed 0.79M/s for 600 firms. For 16 firms it
committed 1.50M/s (`587a8ef`, on another machine: 1.13M/s). So the target of 2M/s is missed there. The profile for 600 firms:

| Share | Work |
|---|---|
| 31% | Polling and reading three response rings per session, mostly cache and TLB misses |
| 29% | Packing, unpacking and checksumming six ring records, and testing three sleep flags |
| 8% | SHA-256 |
| 8% | The generator's arrivals and histograms |

Bundling would remove most of the first two, but each firm must have its own rings. Offered 10M/s, ten threads
spent 45% of their time polling, and the busiest lane and the journal writer were the limit.

## Bundles

These figures are from one 32-vCPU machine on which a cache line takes 330 ns between cores. Its speed drifted by a
third within an hour, and other work sometimes ran on four of its cores, so only adjacent runs compare. The new
builds have no link-time optimization, and `587a8ef` has.

**The problem.** An order costs 22 datagrams: 3 from the client, 2 echoes, 2 blocks, 2 proposals, 4 votes, 6 `PREPARED`
and 3 acknowledgments. Lanes and clients made their own sends, so a hop cost the wait for the current pass, plus
one or two sends. A sender thread per link needs 50 cores. A sender thread per peer that serves five links in turn
has a cycle of 25 us. The cost is per datagram and hardly per byte (5.2 us for 480 B, 5.4 us for 1,700 B), so the
links to one peer must share a datagram.

A datagram reaches one socket, so its reader must pass the other links' packets on. Options:

| Who reads | Verdict |
|---|---|
| A receiver thread per process | Not built: 31 spinning threads with the 9 senders, before the writers |
| Whichever lane is idle, under a lock | Not built: the lock's cache line costs as much as the poll |
| The thread of the datagram's first link | Not built: packets of one link would overtake each other |
| The thread of one fixed link, the *carrier* | Chosen. It forwards packets still sealed, so a link's state stays on one thread |

The p50 in us, single runs, each row from adjacent runs with six message delays:

| Orders/s | `587a8ef` | First design | Shared client senders only | And bundles between replicas | And bundles from clients |
|---|---|---|---|---|---|
| 1.5M | | 187 | 183 | **138** | 165 |
| 1.5M, with a sender for acknowledgments too | | | | | 165 |
| 1.5M, earlier | 173 | 157 | | | 177, 185 |
| 0.1M | 76 | 106 | | | 98 |

- **Bundles from clients lost,** and are deleted. Their carrier was a lane. It then had a pass of 40 us, against 9 us
  for the others, and all lanes' orders waited for it. The ordering thread cannot be that carrier, because firms must not
  be able to occupy it.
- **A bug that looked like a design failure:** the first build had a p50 of 280 to 350 us. The inbox read packets at a wrong
  offset, so no probe was answered and those links used TLS. A count of sends per thread and kind showed it at once.
- **28 spinning threads need the machine.** With the contention detector switched off and other work on four cores, three
  of eight runs had a p50 of 430 to 970 us.

### Result

Three alternating runs of 0.5 s, in a fast period of the host. The last column is a preliminary build of
early acknowledgments and proposals without echoes, on top of bundles.

| p50 (us) | `587a8ef` | Bundles, six message delays | Bundles, four delays | Target |
|---|---|---|---|---|
| 0.1M/s | 62, 63, 68 | 72, 81, 68 | 56, 58, 52 | 38 |
| 1.5M/s | 134, 142, 138 | 149, 142, 122 | 99, 108, 88 | 69 |

Offered 8M/s for 0.2 s, `587a8ef` committed 4.35, 4.47 and 4.48M/s, and bundles 4.90, 4.24 and 4.38M/s. **So the targets for
latency and for the highest rate are still missed.** Bundles alone only remove most of what lanes had cost.

Commit `63161a8`, which has both, ten minutes later:

| | `587a8ef` | `63161a8` |
|---|---|---|
| p50 at 0.1M/s (us) | 74, 73, 75 | 62, 63, 59 |
| p50 at 1.5M/s (us) | 153, 151, 151 | 103, 115, 97 |
| p99 at 1.5M/s (ms) | 3.2, 14, 2.7 | 1.6, 1.6, 1.1 |
| Committed when offered 8M/s (M/s) | | 3.8, 4.2 |

At an MTU of 1500, in single runs against the first design, it had a p50 of 110 against 134 us at 1M/s, and of 93 against 125 us
at 0.1M/s with 1% loss.

### Where an order's time goes

Median times after the submission, in us, from timestamps on every 16th order. The build has the four message delays of
early acknowledgments and proposals without echoes.

| Event | 0.1M/s | 1.5M/s | Roofline |
|---|---|---|---|
| The first and the last replica hold the order | 8, 13 | 16, 29 | 5.4 |
| The followers vote, after the leader's vote | 11, 11 | 15, 19 | 5.4 |
| The replicas prepare, after the leader's vote | 20 to 23 | 27 to 31 | 10.8 |
| The first and the last lane acknowledge | 38, 45 | 70, 78 | 16.2 |
| The client accepts | 54 | 93 | 21.6 |

| Thread, at 1.5M/s | Sends per ms | Reads with data per ms |
|---|---|---|
| A client's sender, for four links in turn | 170 | |
| A replica's sender, 1.0 to 2.0 packets per datagram | 115 to 190 | |
| Ordering, with 100 cuts per ms | 1 | 285 |
| Lane | 45, all to the client | 43 to 50 |
| Client | | 127 |

That is 1.3 datagrams per order at 1.5M/s, and 14 at 0.1M/s. The senders are 60 to 85% busy at both rates, so a message
waits for half of a send, is sent, and waits for half of the receiver's pass: twice the bare one-way time at best.
Encryption is 3% of a sender and 1 to 2% of a lane, so neither the cipher nor the copies were changed.

### What gained little

These variants alternated every 8 ms within one run, which resolves about 2%. The p50 in us, with four message delays:

| Variant | 1.5M/s | 1.5M/s | 0.1M/s |
|---|---|---|---|
| As it is | 109 | 105 | 58 |
| Blocks and cuts 2 us apart at least, not 8 | 112 | 106 | 57 |
| 14 us apart | 110 | 105 | 60 |
| An idle sender yields after 60 us, not 3 | 110 | 104 | 58 |
| `epoll` only every 20 us while it reports nothing | 108 | 102 | 56 |
| A lone `PREPARED` waits up to 25 us for another message | 110 | 103 | 55 |
| The three above together | 105 | 100 | 52 |
| A client sends to the leader itself | 119 | 113 | 57 |

None was kept. Each adds a rule for 1 to 5%, and the rarer `epoll` would cost a quiet firm 10 us.

### The highest rate

Offered 4M/s, the busiest firm's orders took 440 us. Its window of 256 orders then allows 580,000 a second, and it has 14% of
the workload, so the total cannot exceed 4 to 5M/s. 8M/s needs a round trip under 220 us at that rate, with 2.7M orders/s
in lane 0. The links are not the limit there: a lane sent 20 to 30 datagrams per ms, of 5 to 7 KB. With six generator threads no core
is left, so sender threads are often off: 4.7 and 4.4M/s with them, 4.3 and 3.9M/s with `cores_per_sender_thread = 0`.
## AF_XDP

`experiments/af_xdp/compare_packet_cost.sh build/release/bin/packet_cost`, 200 B, three runs, in us:

| | One way | A send | A send in a batch of 32 | An empty poll |
|---|---|---|---|---|
| UDP, loopback | 5.5, 5.4, 4.2 | 5.2, 5.1, 4.5 | 5.2, 5.2, 4.5 | 0.3 to 0.4 |
| UDP, veth | 6.0, 4.3, 5.2 | 5.7, 5.0, 5.6 | 5.8, 5.0, 5.7 | 0.4 |
| AF_XDP, veth, driver mode | 4.1, 2.6, 3.6 | 4.2, 3.5, 4.2 | 3.1, 2.6, 3.4 | 0 |
| AF_XDP, veth, generic mode | 3.4, 2.1, 2.2 | 3.9, 3.4, 3.5 | 2.8, 2.5, 2.7 | 0 |

It would save 2 to 3 us of a hop's 11 to 20, and a third of each send. It needs root, a BPF program on the interface,
a queue per socket, and routing and neighbor lookup in the process. And sockets reach the target for 600 clients (below),
which was the reason to try it. So it stays an experiment. A network card with zero copy may gain more; there was none.

## 600 clients

**Wrong guess:** that the kernel's cost per packet was the limit. The load generator was. Each of its ten threads polled
60 clients per pass, at about 55 us each, and submitted at most 256 orders per pass. That capped a thread at 120,000 orders/s,
and filled the busiest firms' windows. It now polls four clients per pass in turn, and those with 64 orders outstanding.
Latency still counts from the scheduled time. Offered 1.5M/s for 0.5 s, the generator committed 0.78M and 0.97M/s before,
and 1.29M and 1.47M/s after, with a p50 of 2.2 and 2.1 ms. Three later runs of 1 s gave 1.43, 1.49 and 1.49M/s. The library did not change, and single firms' links share
no datagram, as those of separate processes could not.

## Gateways

`bench/interfaces/measure_gateways.py --duration 0.4`, single runs. The answered orders per second, and the p50:

| Transport | Gateways | Offered | Sends to every connection in each pass | Eight at a time, and those with 8 KiB |
|---|---|---|---|---|
| Network | 1 | 0.75M | 0.51M, 186 ms | 0.62M, 52 ms |
| Network | 1 | 1.5M | 0.83M | 0.71M |
| Network | 2 | 0.75M | 0.72M, 7.0 ms | 0.74M, 2.4 ms |
| Network | 2 | 1.5M | 1.36M, 21 ms | 1.40M, 12 ms |
| Shared memory | 1 | 0.75M | 0.55M, 112 ms | 0.72M, 17 ms |
| Shared memory | 1 | 1.5M | 0.86M | 0.90M |

One gateway answered less when offered 0.75M/s than when offered 1.5M/s, which showed that it batched too little. Its
output thread read at most 16 records per engine, and then sent to each connection among them. It now sends in turns, as a lane does.
Three alternating runs with one gateway on the network confirmed the latency at 0.75M/s (p50 114, 107 and 142 ms before; 69, 58 and
51 ms after), but not a higher rate: offered 1.5M/s, 0.92, 0.70 and 0.58M/s before, and 0.54, 0.80 and 0.65M/s after. One gateway's
limit has not been profiled.

## A killed leader

A killed process's sockets close when its last thread has freed its memory, so peers waited for that or for the 10 ms
failure timeout. The view change itself takes 0.45 ms. The commit gap in ms, from `leader-kill --transport network`:

| Option | Gap |
|---|---|
| Before | 4.6, 6.6, 8.2, 11.5 |
| A thread with an empty descriptor table that exits last, delayed by 2,048 robust futexes | 1.3, 2.0, 2.1, 2.4, 4.9, 8.5, 10.1, 11.8. Other threads often took longer than its 0.7 ms |
| A child process that shares the memory, or that shuts the sockets down | Not built: it would show in `ps`, and outlive `waitpid` |
| An exit link, whose socket only one thread holds | **1.0, 1.0, 1.1, 1.5** |

The relay thread may itself be the last to exit. Each peer has its own, and one peer's request starts the view change.
