# View changes on a long path, with no fault

## Problem

On separate virtual machines (a round trip of 2 ms, hosts that lose 1 to 25% of their cycles), a correct replica was excluded about every 10 s at 100,000 orders/s,
because "most firms' orders wait for it". The 10 s is the probation: on such a path each exclusion adds the largest debt, so the rule may misfire within a second of each readmission.

## Reproduction

This kernel has no `netem`, and `steal_cycles` pauses all hosts alike, which raises every replica's timeouts. In the simulator, one or two sources of pauses per host did not reproduce it:
14 such settings changed no view in 60 s each. It takes **unequal hosts whose cores pause independently**, so that one commit meets several pauses that the other replicas do not have.

- **Simulator** (`LongPath::steal_cycles`): each host has four independent sources of pauses, of its process, of all its packets, of its core's and of its lanes'.
- **Processes:** four network namespaces with TUN devices, a relay that delays packets and holds each host's, and a signal handler that pauses single threads.
  With one host at 30% and two at 1%, the earlier build excluded a correct replica once in 12 s, with the same reason: a follower blamed the leader, which was waiting for the slow host.
  *R* was 1.7 ms, the threshold 13.6 ms, the timeout 62 ms, and the median order took 13.6 ms. The new terms changed no view in 12 s. Three other runs of the earlier build, with shorter pauses or on shared cores, changed none either.

## Cause

The [terms](../docs/internals/liveness.md#timeouts) that give a rack its slack are constants, which vanish beside a round trip of milliseconds.

| | In a rack | At *R* = 2 ms |
|---|---|---|
| The delay threshold *D*, in commit latencies | About 17 | 4 |
| The score's limit, in thresholds | 24 to 37 | 4.5 |
| What a replica's longest pause adds to the timeout *T* | Up to 5 ms, or 140% | Nothing |

## Options

View changes in two simulated runs of 20 s. The shares are those of the three hosts, and pauses last from 1 ms to the given length.

| Option | 1, 1, 25%; 20 ms; *R* = 1 ms | The same with 10 ms, and the slow host 1 ms further | 5%, and 65% for up to 1 s at a time; 12 ms |
|---|---|---|---|
| Before | 12 | 11 | 15 |
| A limit of 256 *R* | 8 | 15 | 0 |
| Own pauses raise *D* from 8 *R* up to 16 *R* | 4 | 1 | 0 |
| Both | 0 | 0 | 0 |

- A longer limit alone does not help against a host that is late for over half of the time, and the higher threshold alone leaves the limit at two thresholds.
- A fixed *D* of 16 *R* also removed the second column's changes, but would let a liar double the latency between quiet hosts.
- A longer probation for a replica with slow pongs would keep such a host out for good. Not built.
- With more seeds, the first column still had 21 view changes in 180 s, nearly all stalls: consecutive pauses exceeded *T* = 42 ms. So own pauses now also raise *T*, by up to 16 *R*.

With all three, in six runs of 20 s:

| | View changes | Time outside a full view | p50; p99, ms |
|---|---|---|---|
| First column | 34, now 0 | 79%, now 0 | 3; 30, now 8; 39 |
| Second | 50, now 0 | 87%, now 0 | 5; 26, now 9; 23 |
| Third | 43, now 0 | 27%, now 0 | 4; 34, now 5; 33 |

## What a liar gained, and lost again

- With a limit of 256 *R*, it could withhold most orders for 0.5 s while one firm's commits continue. The long limit therefore holds only while no late order has waited for *T*.
- Under the higher threshold, signed resends commit in time, so a member that ignored all unsigned orders stayed. A resend counted against it only after a retry timeout,
  which on this path is as long as the clients' resend timeout. A quarter of it now suffices, and that member is replaced after 0.8 to 1.2 s.

## Costs

Nothing changes in a rack: *D* is the same while *R* is under 39 us, and *T* under 190 us. At *R* = 2 ms:

| Case | Before | Now |
|---|---|---|
| A leader hangs, and the other hosts have had no pause for 20 s | 75 ms | The same |
| The same after a pause of 10 ms on those hosts | 75 ms | Up to 102 ms |
| The delay that a liar can add to every order, unnoticed | 16 ms | The same, and up to 32 ms after such a pause |
| How long it can delay each order by just under *T* | 80 ms | 0.5 s. It could, and can, do so to half of the orders for ever |
| The median while one host loses 25% | That of the other two, mostly | That of all three: two to three times as much |

A host that makes most orders wait for over 16 round trips is still excluded after each probation. A liar could copy its timing, so no rule can keep one and replace the other.
