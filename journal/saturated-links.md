# Saturated links

This continues [flow-control.md](flow-control.md#saturated-links). `docs/client.md` and `docs/internals/liveness.md` have the result.

## Problem

A saturated link should cause back pressure and nothing else. It changed views, caused refusals, and could stop commits.

`saturation_campaign.py` offers 50,000 orders/s from 100 firms for 5 s, through `tc tbf` with a queue of 100 ms. All figures are single runs with the default timeouts, on a
32-vCPU virtual machine at a load average of 40 to 130. They show causes. The committed counts also follow that load, because one thread runs all 100 clients.

Each cell is committed orders / longest wait in seconds / view changes, and an R marks refusals. Each row adds its change to the rows above.

| Change | Client's host at 50 Mbit/s, one `Client` | A `Client` per firm | Replicas at 20 Mbit/s, one `Client` | A `Client` per firm | Replicas at 4 Mbit/s, one `Client` |
|---|---|---|---|---|---|
| None | 43,900 / 1.7 / 8 | 15,400 / 0.9 / 4 | 6,300 / 5.0 / 1 | 2,000 / 4.4 / 1 R | 5,800 / 4.9 / 3 |
| The window starts at 2 KiB per session; samples allow for the link's queue | 47,700 / 0.6 / 0 | 35,700 / 0.9 / 0 | 47,600 / 0.3 / 0 | 6,100 / 0.3 / 2 | 1,100 / 4.5 / 2 R |
| Opens count as the lowest latency; proposals and positions wait for a backlog | 27,500 / 0.5 / 4 | 9,500 / 2.9 / 0 | 13,700 / 1.3 / 2 | 2,000 / 0.5 / 0 | 1,500 / 3.5 / 2 |
| Unacknowledged datagrams on a congested path are a backlog; a backlog is overload | 47,800 / 0.4 / 0 | 25,100 / 0.3 / 0 | 29,900 / 1.3 / 0 | 17,600 / 1.6 / 0 | 1,400 / 5.0 / 1 |
| The sessions divide the 2 KiB; no growth behind a queue | 48,600 / 0.1 / 0 | 13,600 / 0.2 / 0 | 33,700 / 0.5 / 4 | 20,700 / 1.0 / 0 | 5,600 / 1.0 / 2 |
| The round trip keeps its peak; a queued pong shows no clock | 33,600 / 0.3 / 0 | 3,300 / 0.9 / 0 | 34,700 / 0.2 / 0 | 3,200 / 0.4 / 0 | 6,800 / 0.3 / 0 |

A second run of the final code had no view change or refusal, and no wait over 0.35 s. With ten reserved cores, the case of separate clients at 50 Mbit/s committed 38,900 orders, with a longest wait
of 0.9 s and four view changes. Those followed a missing pong and two late batches on links that were not limited, so I suspect pauses of the host, but did not show it.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| The first burst overflowed the queue, and a datagram link repairs one gap per round trip | 900 orders took 0.8 s on a link that carries them in 0.12 s | Slow start. It had been rejected for its cost to distant clients, which now pay it once, because the window never falls while commits are prompt |
| The first order's latency became the lowest one | The window doubled after a first commit of 0.4 s | Opens count too, and the window does not grow behind a queue |
| A datagram link counted as drained once its packets had left the host | Inferred: sessions signed and resent what was queued in the switch | Beyond a round trip of 2 ms, or after two unanswered probes, only acknowledged slots count |
| One member's copy of an order queues behind the others' | "most firms' orders wait for it" | A sample waits for four times the round trip of the replica's own link to that client. A liar does not control it, and a firm only defers its own samples |
| The leader sends most, so its link fills first | The followers' round trip to each other stayed short, and they replaced it | A backlog to both peers is overload. |
| The timeout fell as soon as the queue had drained | "a signed order did not commit in time", after 0.3 s | After a backlog, a round trip counts for as long as the timeout that it implies |
| A pong that queued for 1 s looked like a wrong clock | "its clock differs" | Its clock is ignored |

## The simulator

Its clients now use `CongestionWindow`, `GrantedCredit` and `QueueProgress`, and its lanes `CreditController`, in `SaturatedNetwork` and in half of the seeds.
These are view changes in eight seeds of `SaturationKeepsTheView`, by the nanoseconds per byte of each replica's link:

| Change | 200 | 400 | 700 | 1,400 | 2,200 | 4,000 |
|---|---|---|---|---|---|---|
| The clients' window only | 8 | 8 | 8 | 5 | 8 | 6 |
| And proposals wait for a backlog | 0 | 8 | 8 | 0 | 3 | 8 |
| And positions are not repeated behind one | 0 | 8 | 8 | 7 | 0 | 4 |
| And the delay threshold includes 128 times the round trip's deviation (rejected) | 0 | 8 | 3 | 0 | 0 | 0 |
| A backlog is overload instead (chosen) | 0 | 0 | 0 | 0 | 0 | 0 |

With that rule, no scenario needs proposals or positions to wait for a backlog, so both were deleted again. No scenario needs the peak of the round trip either; only the cluster showed its case.
The scans' allowance for a link's queue got [its scenario](restored-tests.md) later.

I expected the deviation to reveal a queue. It does not where only the leader's link has one, and it would have loosened the threshold on every noisy host.

Letting a queue also excuse an order that its client has signed kept a member that ignored all unsigned orders. `MemberThatIgnoresSaturatedClientsIsReplaced` showed that.

## What remains

- **Idle traffic.** While orders arrive, pings take about 16 Mbit/s of each replica's link until its queue slows them. A separate client's reports take 0.2 Mbit/s. At 4 Mbit/s, 100 separate clients did not open
  their sessions within 60 s before these changes, and the campaign omits that case.
- **Votes have no priority in the network.** They have a link of their own, but a switch with one queue holds them behind orders. The window keeps that queue near 20 ms.
- **One member's link alone.** If the other two see no queue, the member looks like a liar that delays, and is replaced. That also ends the delay.
- **A queue of 1 s that others cause** gives a client [the inputs of an outage](inherent-limits.md#silence-cannot-cause-refusals-within-80-ms), so `LongQueueCausesNoRefusal` cannot pass.
