# Batches in the client

## Problem

A client hashed every order, wrote it to three rings of its own session, and read three acknowledgments of it. All figures are from a
32-vCPU Intel Xeon virtual machine that other work shared, with logs on tmpfs. The runs took 0.15 to 0.6 s and were verified. They rank options, and are no headline figures.

## Counting acknowledgments

A replica may acknowledge a batch whole or each of its orders singly, and the three replicas may differ.

| Option | Result |
|---|---|
| Pass each batch acknowledgment to each order | Rejected on paper: three visits per order remain |
| Each order points to its batch | Rejected on paper: either can outlive the other, and both need the rules for views and lost links |
| **Count per batch. Anything unusual splits the batches so far, whose acknowledgments then go to each order** | Chosen. Only sessions have the rules for views and lost links |

The batches are a ring that overwrites itself, so an order that never commits holds no memory. An overwritten batch's orders wait for their resend.

`client_benchmark` took 89 ns per order in batches of 32. A third of the samples were at three loads of bytes that had just been stored singly. With a
bit mask it took 74 ns, in one run each.

## Deferring partial batches

We expected batches to grow by themselves under load. They did not: a generator thread at 1M orders/s polls between most orders, and the lanes saturated on
batches of one or two. `poll()` now keeps a batch while the link has over N times as many unanswered orders. One run each, with 10 threads for 64 B and 6 for the standard workload:

| N | 10M/s of 64 B: committed, p50 | Standard p50 |
|---|---|---|
| No deferral | 7.7M/s, 569 us; 8.3M/s, 594 us | 15.0 and 14.8 us |
| 8 | 10M/s, 78 us | |
| **4** | 10M/s, 62 us; with 6 threads 38 us | 14.7 us |
| 2 | 10M/s, 47 us; with 6 threads 42 us | 16.5 us |
| 1 | 10M/s, 43 us | 17.3 us |

This changes a promise: `poll()` used to send every accepted order. Back pressure at N batches would have kept it, but every program would then have had to queue
orders itself. An option would have left the default path slow.

| Attempt that gained nothing clear | Runs, against those without it |
|---|---|
| N = 2 above four unanswered orders, for up to 50 us instead of 20 | p50 at 10M/s: 44 and 47 us against 54 and 44. Standard: 16.2 and 17.0 against 14.1 and 16.8 |
| Cached instead of streaming stores on shared links | Standard p50 14.1 us against 15.0 and 14.8; at 10M/s 77 against 62 |
| The deferral on the loopback network | p50 at 1.5M/s 109 us against 108 |

## What still limits the rate

An offer of 14M/s of 64 B committed 9.5 to 12.2M/s. In the best run only the busiest firm had a backlog: it needs 2M/s, and its window of 256 orders
allows 1.5M/s at its lane's 171 us. For 20M/s that lane must commit within 88 us. Eight generator threads did better than ten.
4 KB orders stopped at 1.3 to 1.5 GB/s with a generator lag of 0.1 us, so the limit is behind the client. The standard mix stopped at about 6.5M/s.

## The load generator

Its threads took the lock of the latency windows at the same instant, and each session's first outcome allocated its histogram. The verifier copied each expected payload
before it compared it. All three are fixed, and none was timed by itself. A thread beyond one per lane only makes batches smaller, so the standard workload has four instead of six.

## Interfaces

Thousands of orders per second of one firm, with 256 outstanding:

| Path | 64 B | 4096 B |
|---|---|---|
| C++ | 1,056 (the first run on a new cluster) | 148 |
| C | 3,367 | 151 |
| Python `submit` | 293, 195 and 283; before 170, 182 and 197 | 107 |
| Python `submit_batch` | 832, 664 and 512; before 456, 535 and 414 | 118 |
| `slotlog submit`; with `--hex` | 1,652; 1,059 | 57; 38 |

Python had the widest gap. It ran two Python functions for each outcome, and now runs none. The lock and the `ctypes` call remain.
`slotlog submit` of large orders is next, and was not profiled.
