# Order batches in the lanes

## Problem

Each order had its own SHA-256 on four processes, its own pending node and its own acknowledgment. A profile of `6403a968` gave a lane 505 ns per
order: SHA-256 150, reading rings 150, holding and storing 77, acknowledging 55. The rate stopped at 6.4M/s on a 32-vCPU AMD EPYC machine.

A prototype inside `6403a968`, without fault handling, measured each change by itself on that kind of machine (three runs; 64 B for the rates):

| Prototype's change | p50 at 1.5M/s, us | Highest rate, M/s |
|---|---|---|
| None | 18.6, 16.5, 14.5 | 5.0, 4.9, 5.5 |
| No digest per order | 14.3, 16.5, 13.4 | 6.8, 6.7, 7.6 |
| Shared links | 16.1, 13.5, 12.7 | 5.9, 5.7, 5.6 |
| A link's record as the unit | 13.2, 12.4, 11.8 | 9.1, 8.9, 9.3 |

Its patch is in [experiments/order_batches](../experiments/order_batches/README.md).

## What a block names

| Option | For | Against |
|---|---|---|
| Batches, by their first order (the prototype) | 4 bytes per batch | All three replicas must hold the same batches. A replica that has unpacked one, or that a faulty firm sent other boundaries, needs a second kind of block |
| **Orders, as before** | No message between replicas changes, except one flag in `Echo`. Whole or unpacked is a local choice, so the safety argument, the models and every adversary behavior carry over | 4 bytes per order to each follower, and one comparison in a walk that the follower makes anyway |
| One structure for all pending orders: a ring per slot with pointers into reference-counted batches | No unpacking | Rewrites expiry, signed versions and events, and keeps work per order on the leader in pair views |

I chose the second. The simulator passed its first 1,500 seeds on the first build, which I attribute to that choice.

## Echoes

A pair view cannot retract, so it has no direct firms, and every batch is echoed. The echo is an ordinary descriptor with a digest of the batch, and the
leader keeps it as an unheld version of the first order. It thereby inherits the quota, the expiry and the removal at the commit.

The replicas can disagree on a batch's form. I considered keeping a record of each unpacked batch on the leader, to translate a late echo, and chose
instead that the leader returns the echo. An echo that came before the unpacking is copied to the single orders. Without that copy, one unpacked batch in a
pair view would block its successor, which would be unpacked and wait for echoes in turn, for as long as the load lasts. A test showed one case that I had missed: echoes
that precede single orders on the leader waited for their repetition, 1.5 ms later.

An echoed batch is hashed twice, for its echo and in its block. A keyed hash would be cheaper and would need a key per pair of replicas. It is not tried.

## Repeated acknowledgments

A replica acknowledges a resent order from the session table, with the order's digest. The lane no longer has that digest.

| Option | Result |
|---|---|
| No digest, or a 64-bit checksum | Fastest, and shrinks checkpoints. But a second holder of the firm's key could make a client accept other bytes under its sequence. Rejected as a weaker promise |
| Read the order from the log | Fails after a checkpoint was installed, and puts the disk into a liveness bound |
| **Keep the last 64 KiB of payloads per slot, and hash on demand** | Keeps the promise. Costs a copy per order, in the lane and in the checkpointer |
| Point into the write-ahead buffer, and hash the survivors before it wraps | Saves the lane's copy. Needs an incremental sweep, and a second mechanism for the checkpointer. Not tried |

With one saturated lane and the standard mix, applying commits and `memmove` took 20% of the lane, most of it misses in those rings. That is the next
thing to remove.

## Where a lane's time goes

A saturated lane on a 32-vCPU Intel Xeon machine, 64 B orders, about 230 ns per order, while other work ran:

| Part | Share |
|---|---|
| SHA-256 of the block | 34% |
| Reading and checking the ring | 10% |
| The three walks at the arrival: owner and limits, firm gate and samples, window and quota | 17% |
| Copies | 7% |
| Voting | 5% |
| Applying the commit | 10% |

So SHA-256 alone caps a lane at 13M/s there. With Zipf shares, lane 0 of three has 40% of the orders, which makes that a cap of 32M/s for the cluster.

## The latency of the standard workload

Medians on the Xeon machine, at 1.5M/s with a p50 of 14.5 us, and at 50,000/s with one of 8.1 us:

| Stage | 1.5M/s | 50,000/s |
|---|---|---|
| The leader's lane reads a batch, until it stores the block | 1.8 us | 1.0 us |
| From there until the lane learns that it is prepared | 8.8 us | 5.0 us |
| One working pass of an ordering thread | 1.2 us | 0.7 us |
| The client and its two hops | about 4 us | about 2 us |

The ordering threads work for 80% of the time at 1.5M/s, and an order passes them four times. Their profile is flat: no function has over 7%.

Attempts, one run each beside other work, against 16.1 and 16.3 us:

| Attempt | p50, us |
|---|---|
| No maintenance in idle passes | 16.8 |
| Prefetch one line of a peer's ring, not several | 16.3 |
| No spacing of blocks; of cuts; of both | 15.8; 17.5; 17.0 |
| 1 us for both; 4 us for blocks | 16.3; 17.5 |
| All lanes on the ordering thread | Overloaded: over 1,000 |

None gained, and none is kept. I had expected the last one to win, because it removes two hops between threads. But an order in such small batches costs a lane
about 650 ns on that machine when it serves all 600 firms, so one thread cannot carry 1.5M of them.

## A liar on a host that withholds cycles

One more message at a session's start changed the random stream of `LatencyBound.SlowLeaderOfTheOnlyFirmIsReplacedOnAHostThatWithholdsCycles`, and the liar
stayed in two of its eight seeds. The delay threshold included all recently paused time, about 90 ms, and the liar's 40 ms lay below it. It now
includes half. That passes the eight seeds and the scenarios against false suspicions. It narrows the liar's margin and does not remove it.
