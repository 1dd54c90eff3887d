# Fewer message delays

## Problem

An order in a full view took six one-way delays: order, echo, proposal, vote, prepared, acknowledgment. Raft takes four,
and on the network slotlog lost to Aeron Cluster. Two rules each remove one delay:

- **Direct firms.** The leader does not wait for echoes. If a follower lacks an order, the members retract their votes.
- **Early acknowledgments.** The client accepts three prepared acknowledgments, and does not wait for the commit.

[The protocol](../docs/internals/protocol.md#direct-firms) has both. `spec/` checks them with the view change, and with disk durability.

## Each step alone

All on 32 vCPUs, with the segments on tmpfs; the network is loopback, with 64 B orders. Runs of two binaries differ by 15% on
this host, which hides a gain of one delay. So one run switched between the variants every 8 ms, and kept a histogram
for each. These are p50 in us; each row is one run of 1 to 3 s.

| Workload | Neither | Early acknowledgments | Direct firms | Both |
|---|---|---|---|---|
| Shared memory, 1.5M/s | 19.8 | 21.4 | 16.3 | 17.5 |
| The same, a slower run | 26.8 | 28.5 | 23.4 | 29.8 |
| Shared memory, 0.1M/s | 12.1 | 11.3 | 11.8 | 10.8 |
| Shared memory, bursts | 13.1 | 14.9 | 12.6 | 11.7 |
| Network, 1.5M/s | 144 | 134 | 119 | 111 |
| Network, 0.1M/s | 85 | 74 | 70 | 60 |
| Network, bursts | 149 | 134 | 140 | 130 |
| Network, 0.3M/s, 0.1% loss, MTU 1500 | 96 | 87 | 77 | 67 |
| Network, bursts, the same loss | 196 | 375 | 198 | 198 |
| Network, 0.15M/s, 600 clients of one firm each | 212 | 264 | 181 | 245 |

The bursts are 4M/s more for 0.5 ms in every 7 ms, on 0.7M/s. In the row with bursts and loss the followers waited so much that
direct firms were mostly off, as they are meant to be. The rows for shared memory, loss and 600 clients are from before the
corrections of thresholds and delays below.

Direct firms are the default everywhere. They remove work too: no echo is written, sent or looked up.

Early acknowledgments **lose wherever each firm has its own links** and the lanes are busy. Nearly every order then needs a second
record for its `CommittedThrough`, the core sends each lane a second input per cut, and the client waits for the slowest of three
lanes instead of the second. Without any `CommittedThrough` message they still lost 3 us on shared memory. So they are off for
firms on shared memory, and in a lane with over 16 links. The replica decides; the client has one rule.

## Against the parent commit

Two binaries, alternating, three runs of 0.5 to 0.7 s each, with the defaults.

| Workload | p50 before, us | p50 after, us | p99 before, ms | p99 after, ms |
|---|---|---|---|---|
| Shared memory, 1.5M/s | 11.3, 12.9, 13.0 | 10.9, 11.1, 10.8 | 0.21, 0.15, 0.17 | 0.64, 0.18, 0.29 |
| Shared memory, 0.1M/s | 8.6, 7.8, 8.8 | 8.4, 7.9, 8.3 | 0.05, 0.06, 0.09 | 0.08, 0.10, 0.11 |
| Network, 1.5M/s | 169, 183, 149 | 117, 140, 149 | 0.7, 4.1, 1.0 | 0.7, 1.4, 3.3 |
| Network, 0.1M/s | 79, 78, 74 | 68, 55, 54 | 0.23, 0.64, 0.37 | 0.21, 0.23, 0.18 |

The p99 on shared memory was higher in most of these runs. They are too short to tell that from the host's stalls.

With faults, one or two runs each on shared memory at 1.5M/s, where the p50 was 11 to 13.5 us before the fault. Nothing was refused.

| Fault | p50 afterwards, us | Longest commit gap, ms |
|---|---|---|
| The leader retracts always | 15.9 | 0.9 |
| The leader proposes orders that nobody sent as direct | 14.3 | 12.1 |
| The leader splits retractions | 11.8 | 10.7 |
| A follower abandons retractions | 12.0 | 11.2 |
| A follower ignores one firm's unsigned orders | 12.4; that firm 272 | 2.2 |
| Eight direct firms equivocate now and then | 12.7 | |
| Eight firms omit a replica and keep their windows full | 22.1 and 26.6; the parent had 22.4 | |

## Wrong guesses

**A follower's own backlog is not a late firm.** The first version timed every wait for an order. On shared memory, with no fault,
that penalized 110 firms and turned whole lanes back to echoes 25 times in 1.5 s: a follower that had stalled read the block before
the ring. Now only the time in which the firm's link is empty counts, and the same runs have no penalty.

**A strict threshold with a doubling backoff ratchets.** With an order late after 44 us, loopback jitter penalized 60 firms per second. A
backoff that doubled, and shrank by a quarter of the quiet time, would have driven the busiest firms to its 10 s limit. An order is
now late after half of the delay threshold. Shorter waits draw on a budget of 1%, whose backoff does not double because the debt
already bounds it.

**The delay of `CommittedThrough`.** It is what a replica that withholds acknowledgments adds. A fixed 20 us was shorter than the
time between two acknowledgments on most network links. Half of the commit latency gave 93.7 us at 1.5M/s and 183 us in bursts;
five times it gave 91.6 and 149. With twice the latency, a follower that withheld its acknowledgments raised the p50 from 66 to 113 us at
0.3M/s, above that without this rule. The choice is the commit latency itself; the figures above are with half or twice that.

**The client learned the leader from prepared acknowledgments,** and so never on shared memory. It now uses the liveness reports.

**A session's window started at its voted orders.** The leader votes at once for a direct firm, so that was no bound at all. A review
found it, and that a liar's `CommittedThrough` outlived its link.

## Choices

| Question | Choice | Why |
|---|---|---|
| How a follower learns that a firm is direct | A bitmap from the leader's lane, repeated while it is busy | A flag in the blocks cannot revoke: the next order waits for an echo that does not come |
| How the leader finds an equivocating firm | From the echoes after the retraction | A block's digest does not say which order differs |
| What a timely order is | One that was echoed and not signed | A timestamp per order costs more than the follower's report, which is needed anyway |
| How long a replica defers the next retraction | Half of the least backoff, and until a commit | Doubling it needs all three to agree on the backoff, or a correct firm's fault ends the view |

## Not measured

Separate machines, where the wire dominates and both rules should gain more; this kernel has no `netem`. RDMA.
