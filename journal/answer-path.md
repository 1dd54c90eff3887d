# The answer on the network: fewer spinning threads

**Problem.** An answer took about 100 us at 0.1M orders/s and 210 to 250 us at 1.5M/s, where Aeron Cluster's echo had taken 34 and 71 us. The engines also slowed the commit from 115 to 180 us.
A run had 32 spinning threads on 32 cores, so writers and sender threads displaced them. On 28 cores the answer took up to 1.5 ms.

Figures are p50s in us of verified `slotlog bench --size 64` runs of 1.5 or 2 s with 600 firms, without link-time optimization. They are from idle 32-vCPU AMD EPYC virtual machines, so only the figures of one row compare.
*Busy Xeon* marks single runs on 28 cores of a machine with other work. Aeron Cluster was not timed beside them.

## Result

Three runs each, alternating with `ec1e2878`. The host's steal time was at most 0.8 vCPU-seconds per 40 s.

| Measure | `ec1e2878` | Now | Target |
|---|---|---|---|
| Commit, 1.5M/s | 118, 124, 112 | 98, 112, 94 | About 60: **missed** |
| Its p99 | 618, 692, 285 | 1,286, 255, 1,335 | Four times the p50: met once |
| Answer, 0.1M/s | 113, 111, 87 | 94, 95, 82 | 27: **missed** |
| Answer, 1.5M/s | 220, 230, 206 | 140, 159, 159 | 57: **missed** |
| `AF_XDP`, 0.1M/s | 84, 96, 87 | 74, 75, 82 | 17: **missed** |
| `AF_XDP`, 1.5M/s | 264, 276, 214 | 264, 255, 155 | 36: **missed** |
| Committed of 9M/s for 0.6 s, M/s | 4.2, 4.3, 4.5 | 4.5, 4.2, 4.8; with `lane_count = 4` 5.9, 6.4, 6.4 | 10: **missed** |

| Commit on the busy Xeon, alternating | `6403a968` | Now |
|---|---|---|
| The standard mix, 1.5M/s | 253 | 107 |
| MTU 1500 with 1% loss, 0.1M/s, 20 firms | 155, 157, 151 | 100, 109, 94 |
| 4 KB orders, 0.1M/s | 132, 130, 151, 149, 142 | **194, 224, 177, 232, 208**; `ec1e2878` took 243 |

So 4 KB orders at 0.4 GB/s are slower than in `6403a968`. Two or four generator threads and a second sender thread did not close that gap. An untested guess is that the client defers batches that hold only two such orders.

## The limit

A [hop](network-commit-time.md#the-limit) takes 3.2 us in the kernel's UDP and [2 us with `AF_XDP`](af-xdp.md#roofline). So a commit needs 13 or 8 us, and an answer 16 or 10 us. A skeleton of this protocol without
a log, sessions or an engine answered in 34 to 41 us at 0.1M/s and 50 to 54 us at 1.5M/s, and committed 11 to 14M/s. Its answer at 0.1M/s was already above the target.

An answer has five hops and needs the slowest of three replicas twice. Aeron Cluster's has four, and needs the faster follower once.

## Each change by itself

| Change | Rate | Without | With | Kept |
|---|---|---|---|---|
| Two generator threads, one per lane, not three. Commit | 1.5M/s | 116, 118, 109 | 90, 88, 97 | Yes |
| The ordering thread serves the engine, after its sends | 1.5M/s | 212, 191, 194 | 200, 155, 173 | Yes |
| The same with one sender thread per replica | 1.5M/s | 204, 187, 177 | 171, 142, 157 | |
| The applying thread serves the output | 0.1M/s | 99, 98, 95 | 90, 95, 84 | Yes |
| The same with one sender thread per replica | 1.5M/s | 204, 187, 177 | 191, 171, 173 | |
| The same with one lane, so with idle cores | 0.1M/s | 86, 82, 77 | 86, 84, 78 | |
| The history's buffers are touched at the start and reused | 1.5M/s | 173, 165, 146 | 140, 159, 159 | Yes, for 48 MiB |
| Its p99, ms | 1.5M/s | 14.6, 12.9, 25.8 | 2.0, 9.8, 6.5 | |
| Its p99 with `AF_XDP`, ms | 1.5M/s | 34.3, 8.8, 23.2 | 5.3, 6.7, 4.7 | |
| One sender thread per replica, not two | 0.1M/s | 81, 74, 84 | 93, 81, 91 | Below 30 cores |
| The same | 1.5M/s | 140, 129, 165 | 140, 153, 151 | |
| The same on the busy Xeon | 1.5M/s | 309 | 124 | |
| A firm is direct after one echoed order, not 16 | 0.1M/s | 91, 106, 101 | 99, 98, 95 | No |
| A block waits up to 8 us to share a datagram with its cut. One lane | 0.1M/s | 79, 81, 79 | 79, 81, 78 | No |
| The same with two lanes. Commit | 1.5M/s | 90, 88, 97 | 90, 90, 99 | |
| `Prepared` waits up to 20 us for the next vote or cut. Commit | 1.5M/s | 77, 102, 97 | 78, 102, 98 | No |
| The same. Answer | 1.5M/s | 128, 177, 189 | 127, 175, 183 | |
| A sender thread for acknowledgments. Commit | 1.5M/s | 78, 103, 97 | 72, 97, 87 | No: a core per replica |
| One commit thread with sender threads, on the busy Xeon | 0.1M/s | 63 | 101 | No |
| With `AF_XDP`, the reader uses the kernel's UDP | 1.5M/s | 208, 243, 245 | 232, 220, 289 | No |
| With `AF_XDP`, one sender thread per replica as well | 1.5M/s | 232, 220, 289 | 159, 276, 247 | No |
| Three, four and five lanes. Highest rate, M/s | | 4.7, 4.5, 4.3 | 5.6, 5.3, 5.0; 6.5, 6.5, 6.3; 5.6, 5.9, 5.2 | No: the engines need those cores |

The rows that wait for a shared datagram, and the row with idle cores, alternated every 10 ms within each run.

- **The two merged threads gain cores, not hand-overs.** With idle cores they gain nothing. So the applying thread only borrows the output thread's passes, and returns them when it has a backlog:
  a slow state machine keeps its whole core. With a ten times higher threshold the answer took 153, 148 and 155 us against 140, 129 and 165.
- **Wrong guess: that the number of datagrams sets the latency.** Both ways to send fewer gained what their waiting lost.
- **Wrong guess: that echoes matter.** With one echoed order, no batch was echoed after 200 ms, and the p50 did not change. That setting also made one seed of `Overload.LongStallOfEveryDiskKeepsTheView`
  fail: when the stall ends, the replica whose disk resumes last is excluded for 2 ms.
- **An engine cannot apply what is only prepared,** which would save a hop. The other two replicas may form a pair without that batch, and an engine has no rollback.

## What stands in the way

- **The commit** is 70% of an answer. Its ordering threads are 71 to 80% busy with passes of 4 to 5 us, and its lanes 66 to 75% with passes of 6 to 9 us. Their profiles are flat: the kernel has
  27 to 35%, SHA-256 10% of a lane, and no other function over 7%.
- **At 1.5M/s an engine's thread is nearly saturated.** Its output alone takes 300 to 400 ns per answer on the Xeon: 120 to 200 for the history, 90 for the streams and 100 for sending.
- **With `AF_XDP` the engine still sends through the kernel,** in frames of 3.5 KB, and each runs the bridge and the receiver's program under a lock that the clients' host shares. The kernel then has 47% of the
  output thread against 24%. That thread's saturation is the probable cause of the earlier run of 19 ms. No p50 above 0.3 ms occurred in 21 runs on the idle machines.
- **The highest rate** grows up to four lanes. With the generators and sender threads, a fifth has no core of its own.

## Beside Aeron Cluster

Three alternating rounds of 2 s with 64 B, on 28 vCPUs of an Intel Xeon virtual machine whose other four were compiling. The host stole 2 to 8 vCPU-seconds per round. slotlog is `e9c34fec` without
link-time optimization, with default settings and verified; its generator's median lag was under 4 us. Aeron Cluster 1.54.4 was pinned, after 3 s of warm-up.

| p50 / p99, us | 0.1M/s | 1.5M/s |
|---|---|---|
| Aeron Cluster, kernel UDP | 40 / 189, 42 / 179, 43 / 428 | 100 / 7,801, 96 / 13,474, 67 / 9,679 |
| slotlog's answer, UDP | 90 / 309, 92 / 281, 95 / 1,122 | 185 / 4,751, 220 / 6,128, 167 / 5,603 |
| The same with `AF_XDP` | 94 / 473, 91 / 840, 84 / 313 | 3,752 / 258,998, 3,064 / 488,636, 11,338 / 181,404 |

Aeron's median is half of ours. `AF_XDP` collapsed in all three runs at 1.5M/s on these 28 cores, which it does not on 32 idle ones, so it probably lacks cores for its spinning threads.
