# One data path per link

**The problem.** A datagram was an early copy of what TLS would otherwise send, and TLS repaired every loss. Nine rules chose between
the two for each flush. A loss or a stalled thread moved a busy link to the path that
costs several times as much, a lost packet repeated the whole window, and other packet I/O than the kernel's could carry only part of
a link's slots. [network-path.md](network-path.md) and [network-link.md](network-link.md) have that design.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a link chooses | In its poller, in the first round trips, through the sockets that will carry the data. TLS sends until then | In the handshake: the sockets belong to polling threads, so the listener would need one of its own, and the first records would wait for a route |
| What a short path is | The kernel's least round trip of the TCP connection | The time to a probe's answer: one late poll would choose TLS for good |
| What a timeout sends | An empty probe. Its answer names the gap | The unacknowledged slots: a stalled peer or a queue would get everything twice |
| When to acknowledge | In any packet, and when the sender asks | A timer at the receiver, which costs a packet and a wake-up per quiet message |
| Gaps per report | The first. At 1% loss a window has about two, and a round trip takes 20 us | A list: a variable header |
| A loss without a queue | The window shrinks by twice the loss | Halving: by Reno's formula, 1% of random loss leaves 12 packets |
| Datagrams stop passing | The link closes after eight answers over TLS, and dials again | A timeout: it cannot tell a firewall from a paused peer or an outage. Continuing over TLS: one false alarm would slow the link for good |

The last decision has a price. A firewall that starts to drop UDP under load now causes reconnections and view changes, where it used
to cost a few milliseconds.

**Wrong guess: that the test could end after eight attempts.** A link that reconnected while UDP was blocked then kept TLS for good. In a
campaign of random faults, 30% of TCP loss at one host later delayed orders by 1 to 2 s. The test now continues once a second.

**The code did not shrink.** The switching rules were about 440 lines. The rest of the 2,100 was sockets, encryption, bundles and sender
threads, which remain, and retransmission with congestion control takes more than the rules did.

## Attempts at the latency

The target was 0.4 of the p50 of `6403a968` at 1.5M orders/s of 64 B. **It is missed.** These are single verified runs of 0.5 s of
`slotlog bench --transport network`, over loopback on a 32-vCPU Intel Xeon virtual machine, with the logs on tmpfs and batches, and
without link-time optimization. Other work shared the machine, so differences under 10% mean nothing. `6403a968` had 115 and 130 us at
1.5M/s, and 49 us at 0.1M/s.

| Lanes | Generator threads | Change | p50 at 1.5M/s (us) | At 0.1M/s |
|---|---|---|---|---|
| 4 | 4 | None. This is the default | 87, 92 | 53 |
| 4 | 4 | Each flush sends at once, not at the end of its pass | 100 | |
| 4 | 4 | A client's batches at least 8 us apart | 85 | |
| 3 | 3 | The same, and a sender thread for responses | 95 | |
| 2 | 2 | Two sender threads for responses | 82, 85, 94 | |
| 2 | 2 | The same, with batches 8 us apart | 88 | |
| 2 | 2 | And `epoll` only every 20 us while a socket is busy | 89 | |
| 1 | 3 | None | 1,745 and 6,455: overload | |
| 1 | 2 | Sender threads for responses, batches 8 us apart | 104 | |
| 1 | 1 | A sender thread for responses | 85, 120 | 52 |
| 1 | 1 | The same, with the lane on the ordering thread | 171 | 80 |

- **Wrong guess: that one lane on the ordering thread would win,** as it did in a skeleton with almost no work per order. On this host
  a lane is 55% busy at 1.5M/s, mostly with cache misses on 600 sessions in `commit_blocks` and `hold_batch`. On one thread that work
  delays every vote, and each hand-over between lane and core waits for a pass with four system calls. So a network cluster keeps four lanes,
  which also have the highest rate.
- **A gateway wants one lane.** In later runs, one lane against two answered through a gateway in 117 against 140 us at 0.1M/s, and
  another series had 113 against 276 us for four. But one lane committed at most 3.0M/s, two 4.6M/s and four 7.2M/s, and one lane's p50 at
  1.5M/s was 146 us, so it is slower than `6403a968` for direct clients. It is therefore a documented setting, not the default.
- Sender threads for responses and spaced batches gained nothing, and are not in the code. With 600 separate clients, two such
  threads gave 1.38 ms against 1.37.

**Roofline.** Timestamps around every send, receive and pass show a send of 2.5 to 3.9 us, and 4 to 5 us from its start to the
receiver's read. Four hops are thus 18 us. The rest is queueing at a dozen hand-overs between threads: client, sender, lane, ordering
thread, sender, ordering thread, lane, ordering thread, sender, ordering thread, lane, and the client again, plus the 8 us between blocks and
between cuts. Each waits for a pass or a send of 3 to 5 us, because the leader's senders are 80% busy and an ordering thread reads 200 to 360
datagrams per ms. The slowest of three replicas decides. Halving that needs fewer hand-overs in the protocol: a follower's lane that votes,
and a cut that leaves with its block.

## Result

Adjacent single runs on the same shared machine, as p50 / p99 in us. The new build has batches too, which bring most of the gain without loss.

| Load | `6403a968` | This design |
|---|---|---|
| 1.5M/s of 64 B | 130 / 3,064; 115 / 537; 232 / 2,900 | 92 / 643; 87 / 1,090; 118 / 1,843 |
| 0.1M/s of 64 B | 49 / 140; 92 / 3,785 | 53 / 153; 89 / 481 |
| 1.5M/s of the standard mix | 171 / 3,818 | 100 / 230 |
| 0.1M/s of 4 KB | 98 / 3,359; 146 / 6,586 | 132 / 594 with two lanes; 153 / 10,551 |
| MTU 1500, 1% loss, 0.1M/s of 64 B | 94 / 1,319 | 69 / 192 with two lanes |
| The same, 0.3M/s of the mix | 142 / 6,259 | 78 / 317 with two lanes |
| 600 separate clients, 1.5M/s | 2,212 / 240,124 | 1,368 / 4,882 |
| Committed when offered 10M/s, with other load | 2.1M/s | 5.2M/s |

Links that TLS carried into an outage resumed late: see [bug-mixed-paths-after-a-fault.md](bugs/bug-mixed-paths-after-a-fault.md).
