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

Only the last spacing, without the ping interval, is a candidate. It follows the pings' round trip, not the commit latency. A stall raises the latter in a rack too, where the spacing would then exceed the delay threshold. A cut that leaves blocks behind is followed
at once, so the spacing limits no rate. Spacing the blocks too was tried only on a busy machine, with no usable result.

**What stands in the way.** The hosts still reach the packet limit. Blocks, cuts and pings use two TCP connections per peer and are flushed separately, and each client link gets 50 liveness reports per second.
