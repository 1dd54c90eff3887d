# Where a network commit's time goes

**Problem.** A commit over loopback took 70 us at 0.1M orders/s and 105 to 130 us at 1.5M/s. The target was 0.4 of `6403a968`, about 55 us at 1.5M/s. **It is missed.**
A market also needs a replica that runs well on one thread.

All figures are for 64 B orders on a 32-vCPU Intel Xeon virtual machine, without link-time optimization. Other work ran beside them and sometimes on their cores, so equal runs
differed by up to a half. Variants therefore alternated every 10 ms within one run, and a ratio is the median over those windows. It resolves about 3%.
`experiments/commit_path_trace` has the code.

## The limit

| A 200 B datagram between two spinning threads, three runs | us |
|---|---|
| One way, connected; unconnected | 3.0 to 3.1; 3.3 to 3.4 |
| The send, which includes the receiver's softirq work | 2.6 to 3.1 |
| A `recv` with data; of an empty socket | 0.9; 0.25 |
| An empty `epoll_pwait2`; `sched_yield` | 0.2; 0.25 |

A commit has four hops, so the limit is **13 us**, and an answer's is 16 us. A thread that polls the sender's own socket adds only 0.1 us to a send.

## One order

Median times since the submission, in us, from timestamps on every eighth order. One run per column, each with sender threads.

| Event | Two lanes, 0.1M/s | 1.5M/s | One commit thread, 0.1M/s | 1.5M/s | Limit |
|---|---|---|---|---|---|
| The client closes the batch | 0.3 | 6.4 | 0.3 | 8.5 | 0 |
| The leader holds it | 7.1 | 21.0 | 12.6 | 26.8 | 3.2 |
| The leader has built the block | 9.5 | 24.3 | 17.4 | 41.9 | |
| The leader proposes the cut | 14.1 | 30.2 | 19.6 | 44.6 | |
| The last follower has built the block | 22.7 | 46.5 | 32.5 | 68.5 | 6.4 |
| It votes | 28.6 | 54.4 | 36.0 | 75.6 | |
| The last replica prepares | 39.2 | 66.8 | 53.1 | 101.2 | 9.6 |
| Its lane acknowledges | 40.5 | 71.1 | 54.5 | 102.6 | |
| The client accepts | 48.1 | 83.1 | 62.2 | 120.1 | 12.8 |

| Thread, with two lanes at 1.5M/s | In passes with work | One such pass | Reading sockets and decrypting | Sending | Datagrams read, sent per ms |
|---|---|---|---|---|---|
| Ordering | 82 to 90% | 4.2 to 4.8 us | 48 to 57% | 0 | 175 to 240, 0 |
| Lane 0 | 90 to 93% | 7 to 10 us | 22 to 27% | 25 to 27% | 75, 83 |
| Lane 1 | 70% | 4.3 to 5.7 us | 19 to 23% | 15 to 17% | 55, 48 |
| The leader's senders | | | | 63% | 0, 200 |
| The followers' and the clients' senders | | | | 35 to 53% | 0, 105 to 155 |

- **No term dominates.** An order visits twelve threads, and at each waits for the rest of a pass and then for its own. Every step needs the slowest of three replicas, and a vCPU
  runs at [one of two speeds](core-placement.md). The kernel's four hops are 15% of the time at 1.5M/s. Decryption is 3% of the ordering thread, and no thread on the path sleeps.
- **The threads stay busy at any load,** because batches shrink until they are: there are 72 cuts per ms at 0.1M/s and 86 at 1.5M/s. A cut costs a follower about five datagrams
  read and five sent. Fewer cuts shorten the passes by as much as an order then waits for its cut, so every spacing gives about the same latency.
- **An order itself costs a lane 200 to 300 ns,** spread over five walks, SHA-256 and the history. That makes one commit thread slower than two lanes at 1.5M/s, and bounds the highest rate.
- **A batch is echoed if any of its firms is not direct.** In runs of 2 s that was 0 to 80% of the batches of each 100 ms, typically 15% at 1.5M/s and 30% at 0.1M/s. A quiet firm
  takes a second to become direct, and stalls of the host revoke the status. In some traces the block left 15 to 20 us after the leader held the batch, probably for that reason.
- **The slowest 1%** took 160 to 350 us in the calmest runs, and milliseconds in the others. I did not trace them.

## Attempts

The p50 relative to the same run without the change.

| Change, with two lanes and sender threads | 0.1M/s | 1.5M/s | Kept |
|---|---|---|---|
| `epoll` every 20 us at most | 0.96, 0.92 | 0.87, 0.96 | Yes, as `EpollBackoff` |
| `epoll` only in passes without a datagram | 0.97 | 0.94 | |
| A stage with queued input runs again before the pass sends | 0.99, 0.94 | 1.01, 0.99 | Yes, for one thread (below) |
| A pass with queued input skips the sockets | 0.98, 1.00 | 0.85, 1.07 | |
| One socket per pass | 1.02 | 0.85 | |
| **Idle sender threads also receive,** so the ordering thread makes no system call | 1.21, 1.25, 1.11 | 1.18, 1.17, 1.06 | |
| The same, with cuts 24 us apart | 1.01 | 1.01 | |
| A sender thread for acknowledgments | 1.00 | 1.00, 0.95 | No: a core per replica |
| Blocks go to the lane's own socket, not through the ordering thread | 1.03 | 1.10 | |
| The block leaves before it is hashed | 0.99, 0.97 | 0.98, 1.02 | |
| Votes leave before the end of their pass | 0.95, 0.98 | 1.04, 1.01 | |
| Acknowledgments leave before the end of their pass | 0.97 | 1.02, 1.01 | |
| Cuts 2 or 16 us apart, not 8 | 1.01, 1.01 | 0.97, 0.97 | |
| Blocks 2 or 20 us apart | 0.98, 1.05 | 0.98, 0.98 | |
| A client keeps two batches in flight, not four; a hundred | 0.99; 0.98 | 1.08, 0.96; 1.81 | |

The three values of 0.85 to 0.87 are from one disturbed run.

**Wrong guess: that receiving on the sender threads would give the ordering thread the short passes of shared memory.** It lost 20%. Probably the ordering thread then merged fewer
votes into one datagram, and the senders became the queue, because wider spacing removed the loss. With one commit thread the same change gained 15 to 24%, which still left it behind two lanes.

**Wrong guess: that one commit thread would be the fastest design.** It saves three hand-overs, 12 to 18 us, but each of its passes does the work of all stages.

## One commit thread

With two cores per replica the ordering thread already ran the lanes. But an acknowledgment or a block then waited for the next pass, behind that pass's three sends. These runs
had six cores for the cluster and the generator, and so no sender threads.

| Change | 20,000/s | 0.3M/s | 1M/s |
|---|---|---|---|
| Commit p50 before, us | 98 | 157 | 210 |
| A stage with queued input runs again in the same pass | 91 | 131 | 192 |
| And `epoll` every 20 us | 89 | 132 | 185 |

| Answer p50, us, in alternating runs | 20,000/s | 0.3M/s |
|---|---|---|
| With a `delivery` thread | 618, 518 | 2,474, 2,073 |
| The commit thread serves the engine | 367, 362 | 2,376 |
| The same, later | 232 | 1,843 |
| It spins for 50 us at most | 610 | 2,441 |
| No thread spins | 403 | 1,827 |

At 0.3M/s three engines and the generator leave the six cores no idle time. Shorter spinning loses in a rack. On separate machines with round trips of 2 to 4 ms, four commit threads used 0.4 cores
while idle and 1.1 to 2.0 at 4,000 orders/s, where spinning can save only 1% of a commit. So a thread without a core of its own does not spin while each connected peer's least
round trip is over 1 ms. That rule's gain was not measured, because this machine cannot delay packets.

An idle replica with a connected client and engine used 4% of a core over loopback, half of it in the ordering thread's 450 wake-ups per second.

## Two defaults that misled measurements

- Sender threads did not start while the machine had more runnable threads than cores, even if the process's own cores were idle. That count now applies only to a process that may use every core.
- `bench --transport xdp` gave its virtual hosts the four lanes of separate machines, so its 30 spinning threads left none for senders and engines. It now chooses as for loopback.

## Result

Alternating verified runs of 0.5 s with default settings, on 28 cores of the same busy machine. `6403a968` had link-time optimization, but the first default above probably kept its sender threads off,
so these ratios flatter the new code.

| Measure | `6403a968` | Now |
|---|---|---|
| Commit p50 / p99 at 1.5M/s, us | 169 / 3,555; 161 / 2,376; 194 / 5,341 | 112 / 2,343; 79 / 241; 90 / 987 |
| The same at 0.1M/s | 71 / 191; 96 / 2,998; 82 / 1,155 | 57 / 485; 63 / 774; 50 / 245 |
| Committed of 8M/s for 0.3 s, M/s | 1.8, 2.0, 2.0 | 4.0, 3.8, 4.1; with three lanes 4.7, 5.6, 5.5 |
| Answer p50 at 0.1M/s, us | | 96, 103 |
| The same with `AF_XDP` | | 142, 93; with four lanes as before 428, 276 |

## What stands in the way

Twelve visits of 4 to 8 us. Halving the latency needs both fewer visits and fewer datagrams per cut, and each change above traded one for the other. That leaves the protocol: a follower's lane that
votes by itself, and no `PREPARED` round on the engines' path. Twice the highest rate needs four lanes with cores of their own, which one machine of 32 vCPUs does not have beside its clients.
