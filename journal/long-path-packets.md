# Packets on a long path

**Problem.** With [32 logs on 24 machines](where-the-time-goes.md), an order took 27 ms at any low rate, where three round trips take 6.3 ms. That entry suspected 168 `link` threads, the
clients' control traffic, and signed resends.

## What the samples show

| Suspect | Finding |
|---|---|
| The `link` threads | slotlog has no thread of that name: its `link-monitor` and `link-relay` threads were listed separately, below 0.01 cores. 168 is four for each of the 42 other machines, and they also ran on idle spares. So they appear to be part of the machines' tunnel, which then costs a host 1.5 cores and not 0.7 |
| A client's 29,000 packets/s for 12,000 orders/s | Mostly orders. Each goes to three replicas, and 375 orders/s on a link form hardly any batches. In the reproduction, 77% of a client's packets had data, at 0.93 per order and link. The rest are TCP's acknowledgments |
| Signed resends | The verifiers used at most 0.17 cores of a host, and under 0.1 at 1.6M/s. They follow stalls that exceed the timeout. Not changed |
| **A host's packets** | 25,000 to 39,000 per second at every rate from 0.1M/s up, so about what its tunnel carries. Most go between replicas |

The leader made a cut for each block, up to 16 in flight, and each cut costs every link a proposal or a vote, and a `PREPARED`. Like any sender with a window, it so keeps a queue at the bottleneck.

## Reproduction

Three hosts with two cores each and a client host are network namespaces, joined by a program that forwards between TUN devices with a round trip of 2 ms. It can charge a host 70 us per packet,
which allows 14,000 per second. Two partitions take 20,000 orders/s from four clients. The ten cores were reserved, and each figure is one run of 2 s.

| Change | p50 with that limit, ms | Without it |
|---|---|---|
| None | 28.7, 27.9 | |
| A ping per four round trips, instead of about one per round trip. Not kept: it breaks two latency bounds and a saturation scenario in the simulator | 24.2 | 7.2 |
| That, and a client defers a batch by a quarter of its mean latency, not its lowest. Not kept | 20.8 | |
| That ping interval, and cuts a quarter of the commit latency apart | 14.4 | 6.7, with the deferral |
| That ping interval, and cuts half a round trip apart if that is at least 1 ms | 13.2 | |

Only the last spacing, without the ping interval, went on to the machines, where it gained nothing clear (below). It follows the pings' round trip, not the commit latency. A stall raises the latter in a rack too, where the spacing would then exceed the delay threshold. A cut that leaves blocks behind is followed
at once, so the spacing limits no rate. Spacing the blocks too was tried only on a busy machine, with no usable result.

**What stands in the way.** The hosts still reach the packet limit. Blocks, cuts and pings use two TCP connections per peer and are flushed separately, and each client link gets 50 liveness reports per second.

## On many machines

**Questions that one machine cannot answer.** Does the spacing shorten the latency where packets really are the limit, and what does it cost in rate? Do 32 logs on 24 machines
reach 85% of eight times the rate of 4 logs on 3, if both sizes run on the same machines?

The method is that of [the earlier tables](where-the-time-goes.md#method). `d77a68b1` and the spacing were built without link-time optimization, and `ec1e2878` with it. Every run was verified, with no refused order.

| 4 logs, 3 hosts, 2 clients; two alternating rounds | p50 at 0.5M/s, ms | p99, ms | Committed of 2M/s for 2 s, M/s |
|---|---|---|---|
| `ec1e2878` | 35, 26 | 229, 82 | 0.65, 0.69 |
| `d77a68b1` | 51, 114 | 627, 1,766 | 0.58, 0.49 |
| The same with the spacing | 79, 39 | 1,181, 109 | 0.44, 0.52 |

The spacing is within the noise, so it is not kept: `experiments/long_path_spacing/cuts_by_round_trip.patch` has it. **`d77a68b1` is slower than `ec1e2878` in every run.** The likely cause is the
[congestion window](saturated-links.md): it starts small, and falls to an eighth after a late commit, which here is usually a stall of a machine and not a queue. That was not isolated. It stays, because
without it saturated links refuse orders.

| `d77a68b1` | Offered | Half, 90% and all clients done, s | Limit, s | Committed, M/s | p50; p99 on the median client, ms (limit 6.3) |
|---|---|---|---|---|---|
| 4 logs | 0.7M/s for 3 s | 5.27; 3.34; 3.01 in three runs | 3.01 | 0.40, 0.63, 0.70 | 759, 86, 39; 3,506, 1,451, 561 |
| | 2.4M/s for 2 s | 10.45; 6.62; 7.92 in three runs | 2.01 | 0.46, 0.72, 0.61 | Overload |
| 32 logs | 1.6M/s for 3 s | 3.12, 3.26, 3.34 | 3.01 | 1.44 | 38; 545 |
| | 4M/s for 3 s | 5.67, 6.96, 6.98 | 3.01 | 1.72 | 92; 3,674 |
| | 12M/s for 2 s | 6.88, 6.94, 7.01 | 2.01 | 3.42 | Overload |

One more run at 12M/s does not count, because its clients started up to 60 s apart. 3.42M/s is 70% of eight times the small market's median.

| Of 8 cores, at 12M/s | A host | A client |
|---|---|---|
| Computing in user space, with polling | 1.5 | 1.0 |
| Sending and receiving: the kernel, with the tunnel's 1.2 | 2.3 | 1.6 |
| On disk (I/O wait) | 0.3, for 69 MB/s | 0 |
| Waiting for the virtual machine's host (steal) | 2.0 | 2.0 |
| Idle: waiting for the network and the slowest replica | 1.9 | 3.2 |
| Packets in and out, per second | 22,000 and 22,000 | 17,000 and 17,000 |

**Why the last were last.** The clients end together, after the slowest partitions. Hosts lost 0.1 to 4.8 cores as steal time, twice as much on average as in the earlier table, and the partitions' medians
ranged from 39 ms to 3.3 s. So the fall from 6.2M/s is partly the machines' and partly the code's. **What stands in the way** is a window that cannot tell a stall from a queue, and the tunnel's packet rate.
