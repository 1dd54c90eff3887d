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

I rejected a window that the client derives from delays alone. It cannot tell a queue from a slower path, a sleeping replica or its own polling, and
[such a window was reverted before](bugs/bug-saturated-client-link.md). Only the lane knows whether it is busy.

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

## 4 KB orders

With `--size 4096 --rate 400000`, the lane committed 40,000 and 50,000 orders/s without credits, and 100,000 (two runs) with them. The slowest and the fastest
busy firm had 30 and 593 orders/s, against 443 and 773. One order per session is the least credit, so 200 busy sessions still queue for 2 ms.
