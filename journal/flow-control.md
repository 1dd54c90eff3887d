# Flow control

**Problem.** Nothing limited what was in flight, except a session's window and 1,024 orders per `Client`. At twice the capacity quiet firms waited for milliseconds,
and a busy firm's share depended on its generator thread.

All figures are single runs of 0.3 s on a 32-vCPU Intel Xeon virtual machine whose other cores were compiling, without link-time optimization. Unless a table says
otherwise, they are of one lane on 16 cores: `slotlog bench --set lane_count=1 --firms 200 --threads 4`. Its p50 at 500,000 orders/s of the standard mix was 13 us.

## The roofline

Latency and throughput trade against each other before any queue forms, because a lane is efficient only with large batches. Without flow control, open-loop loads
of 64 B had a p50 of 75 us at 3.0M/s and 102 us at 3.5M/s, and the lane saturated at 4.1 to 4.4M/s. So no controller has both 90% of the capacity and four times
the standard p50 (52 us). That takes a lower cost per batch.

## Options

With `--size 64 --rate 8000000`:

| Credit | Target latency, us | Committed, M/s | Quiet firms' p50, us | p99, ms | Busy firms' min / max, k/s |
|---|---|---|---|---|---|
| None | | 4.30, 4.28, 4.13 | 11,469, 9,110, 12,386 | 101, 111, 118 | 43 / 358, 40 / 349, 33 / 329 |
| A rate, with a token bucket per session | 60 | 3.05, 3.00 | 68, 66 | 11, 7.8 | 22 / 32, 21 / 33 |
| | 120 | 3.31, 3.12, 3.26 | 119, 126, 129 | 5.4, 15, 9.9 | 27 / 37, 23 / 32, 25 / 40 |
| | 240 | 3.34, 3.72 | 281, 200 | 19, 17 | 28 / 39, 37 / 49 |
| A window, from the latency inside the lane | 120 | 3.87 | 1,044 | 14 | 41 / 84 |
| The same with the wait in the links, and a lower bound from each period | 120 | 4.30 | 13,042 | 154 | 57 / 244 |
| The same with a lower bound from each 4 ms (chosen) | 60 | 3.02 | 110 | 4.4 | 22 / 29 |
| | 120 | 3.63 | 159 | 3.7 | 35 / 40 |
| | 240 | 3.96 | 196 | 3.5 | 45 / 54 |

I expected the rate to win, because it does not depend on a client's round trip. But a queue integrates the error of a rate, so that controller oscillated by a factor
of two and took 40 ms to converge. A window bounds the queue directly, needs no timer in the client, and a client can scale it by its round trip.

The lane's own latency misses most of the queue: it reads a bounded amount per pass, and the rest waits in the rings. A lower bound from a single period mistook
one burst of a slow poller for a session that ignores its credit, and kept the credit at its maximum.

The target is 200 us plus three base latencies. A lower one gives up to 30% of the capacity away, and throttles loads that the lane could carry.

A limit [begins only after 3 ms](shared-memory-targets.md#the-burst), which the runs in this entry predate.

I rejected a window that the client derives from delays alone. It cannot tell a queue from a slower path, a sleeping replica or its own polling, and
[such a window was reverted before](bugs/bug-saturated-client-link.md). Only the lane knows whether it is busy.

## Three lanes

With the defaults on 26 cores, before and after. The second build also has other changes to the commit path. The standard p50 was 19 and 18 us.

| Load | Committed, M/s | Quiet firms' p50 and p99 before, us | After | Busy firms' min / max before, k/s | After |
|---|---|---|---|---|---|
| `--size 64 --rate 20000000` | 10.59, 9.98 | 2,900, 42,205 | 358, 2,900 | 45 / 456 | 43 / 73 |
| `--size 64 --rate 10000000` | 9.41, 9.27 | 297, 2,114 | 157, 1,155 | One firm | |
| | 9.48, 9.61 | 228, 1,532 | 153, 108,528 | | |
| The same for 0.1 s | 9.52, 9.19 | 185, 2,572 | 276, 2,441 | | |
| `--size 4096 --rate 700000` | 0.24, 0.29 | 44,302, 212,861 | 1,073, 14,483 | 0.24 / 10.3 | 1.05 / 1.97 |
| `--runaway-rate 400000 --runaway-size 4096` | 1.61, 1.61 | 76, 799 | 91, 247 | | |

At 10M/s lane 0 is overloaded on this machine. The p99 of 108 ms came with a generator lag of 101 ms. A firm that offered 1 GB/s of 4 KB orders got 0.53 GB/s, and the others' p50 was 56 us.

## One runaway firm

Beside 500,000 orders/s of the standard mix in the same lane:

| Runaway firm | Target latency, us | Its rate, k/s | The others' p50 and p99, us |
|---|---|---|---|
| 4 KB | No credit | 106 | 129, 383 |
| | 200 | 99 | 119, 594 |
| | 40 | 67 | 44, 469 |
| 64 B | No credit | 2,654 | 63, 194 |
| | 200 | 2,505 | 73, 346 |
| | 40 | 1,806 | 38, 159 |

One session's window is already shorter than the target, so the credit changes little here.

## A firm that ignores its credit

`overload_campaign.py` runs one beside 200 busy correct firms, on 24 cores and shared memory, at 10.3M orders/s. In one run each:

| Its sessions | Its rate, k/s | The correct firms' least, median and greatest |
|---|---|---|
| 1 | 88 | 37, 54, 68 |
| 8 | 382 | 38, 49, 72 |

One session gains under twice the median, because the credit never falls below half of what the busiest session has in flight. Eight got a share each, until the replicas
[enforced a share per firm](firm-shares.md).

## 4 KB orders

With `--size 4096 --rate 400000`, the lane committed 40,000 and 50,000 orders/s without credits, and 100,000 (two runs) with them. The slowest and the fastest
busy firm had 30 and 593 orders/s, against 443 and 773. One order per session is the least credit, so 200 busy sessions still queue for 2 ms.

## Saturated links

A lane is idle when a link is the bottleneck, so its credit does not help. `CongestionWindow` is a second limit, in the client. `record_load` offered 50,000 orders/s
from 100 firms, through `tc tbf` with a queue of 100 ms, for 8 s or, in the chosen variant, 6 s. Latencies run from `submit()`.

| Bottleneck | Limit | Committed per second | Bytes sent per order | Second half's p50 and max, ms | Longest wait, s | View changes |
|---|---|---|---|---|---|---|
| The client's host at 50 Mbit/s, one `Client` | None | 5,600 | 1,132 | 605, 1,059 | 1.4 | 21 |
| | Renewed by prompt commits | 9,600 | 649 | 28, 56 | 0.5 | 9 |
| | Renewed only by unsent output (chosen) | 9,400 | 646 | 41, 299 | 0.6 | 9 |
| The same, a `Client` per firm | None | 4,200 | 1,486 | 1,747, 3,995 | 8.0 | 47 |
| | Renewed by prompt commits | 3,900 | 1,624 | 352, 3,644 | 8.0 | 7 |
| | Chosen | 4,500 | 1,337 | 474, 2,917 | 5.8 | 5 |
| Each replica's host at 20 Mbit/s, one `Client` | None | 2,800 | 1,517 | 452, 3,583 | 7.1 | 2 |
| | Renewed by prompt commits | 4,200 | 978 | 25, 122 | 3.9 | 1 |
| | Chosen | 9,900 | 656 | 323, 537 | 0.6 | 0 |

The chosen rows also have the change to resends below. A limit that prompt commits renew keeps a shorter queue. But on a host that stalls, prompt and late commits alternate
with no saturation, and such a limit would never end.

**Open.** The first burst is not limited, because a slow start would cost every distant client its first round trips. Datagram links show unsent output only after losses have
shrunk their window of 256 KiB, so separate clients notice late. A replica whose link is behind the other two is still replaced for its delay. The simulator's clients have no
congestion window, and the expected failures of `SaturatedNetwork` remain.

With 5% random loss and 20,000 orders/s, the p50 was about 2 ms in some runs and over 60 ms in others: in 1 of 8 runs with neither this window nor the deferral of resends below,
in none of 8 with one of them, and in 3 of 4 with both. I suspect one datagram link's own window, which halves at each loss once a round trip exceeds 2 ms, and which a signed resend used to
bypass. So one slow link now ends that deferral. Five runs then had 1, 1, 1, 23 and 38 ms, so the cause is not proven. At 2% loss, one run before and one after had 1 ms.

## Resends of orders that only wait

On hosts with a commit latency of 30 to 80 ms, 1.6M orders/s for 3 s took 8.4 s, and 3.1 s with a resend timeout of 1 s. The timeout starts at 10 ms, so every session signed and
resent its window before the first commit. It then adapted slowly: its sample is the round trip's fastest order, counted from the last resend.

Two changes were measured only together. The fastest open now sets the first timeout. And `QueueProgress` defers a resend while earlier orders of the link commit and no later one has.
A liar that commits just often enough gains at most 1 s, which it could also reach by raising the timeout, and the replicas' delay reports make a client sign regardless.

This kernel has no netem, so a TCP proxy on loopback delayed the requests. 600 firms sent 100,000 orders/s of 96 B for 1.5 s:

| Delay, ms | Version | p50, ms | p99, ms | Bytes sent per order |
|---|---|---|---|---|
| 30 to 60 | Before | 1,703 | 2,936 | 606 |
| | After | 65, 51, 47 | 99, 70, 65 | 518, 486, 485 |
| | After, with a timeout of 1 s | 55 | 97 | 508 |
| 10 to 100 | Before | 92 | 255 | 590 |
| | After | 81 | 190 | 506 |

At 400,000 orders/s every version, also with a timeout of 1 s, committed at most 130,000 per second. A shared link holds about 7,000 outstanding orders, which bounds its rate on a long path.

Sampling the full latency was rejected: a replica that makes each order wait for its resend would double the timeout with each order. A byte budget for resends would also slow the recovery from a real fault.
