# Separate machines that stall

**Questions that one machine cannot answer.** The congestion window and the exclusion of slow members were changed after local reproductions with emulated delays and pauses.
On real machines, are four logs again as fast as with `ec1e2878`, and do the views stay? What do 32 logs on 24 hosts then commit?

## Method

The machines and the load are those of [the earlier tables](where-the-time-goes.md#method), without spares, and each run has a new market. The round trip is at least 2 ms.
`ec1e2878` and `9ad83eb4` have link-time optimization, and the new code does not. For four logs it is `b3a37f16` before the pause allowance in heartbeats, and for 32 logs it is `b3a37f16`.
Every run was verified, with no refused or unknown order. A latency is the median of the clients'. "Left" counts the log lines in which a replica leaves a view: two or three per view change.

## Four logs on three hosts

The three builds alternated. Each cell has its three runs in order.

| Offered | Build | Committed, M/s | p50, ms | p99, ms | Left | Mean steal, of 8 cores |
|---|---|---|---|---|---|---|
| 2M/s for 5 s | `ec1e2878` | 1.28, 1.58, 1.34 | 314, 46, 87 | 4,664, 3,255, 4,530 | 8, 0, 0 | 1.1, 0.9, 0.9 |
| | `9ad83eb4` | 1.10, 0.97, 1.52 | 1,233, 576, 67 | 6,073, 7,013, 3,842 | 6, 20, 0 | 1.5, 1.3, 0.9 |
| | New | **1.82, 1.67, 1.72** | 46, 89, 80 | 2,298, 2,936, 2,751 | 0, 10, 0 | 0.8, 0.8, 0.9 |
| 0.5M/s for 10 s | `ec1e2878` | 0.50 | 15.6, 8.7, 8.8 | 115, 25, 28 | 0, 0, 0 | 1.4, 0.5, 0.5 |
| | `9ad83eb4` | 0.48, 0.50, 0.50 | 31.9, 11.1, 10.3 | 825, 29, 108 | 11, 0, 4 | 2.0, 0.8, 0.8 |
| | New | 0.50 | 14.5, 13.0, 24.0 | 48, 82, 226 | 0, 0, 11 | 1.2, 1.1, 1.6 |
| 0.1M/s for 60 s, once | `9ad83eb4` | 0.10 | 6.9 | 15 | 0 | 0.3 |
| | New | 0.10 | 8.6 | 23 | 0 | 0.5 |

The new code has the highest rate in every round, but also had the least steal time in two of them. At equal steal time, in the third, it commits 13% more than `9ad83eb4` and 28% more than `ec1e2878`.
The latency below the capacity follows the steal time whatever the build, and the new code's is the worst in three of four rounds.

**The views are not settled.** The run of 60 s shows nothing, because the old code kept its view too. The new code left views in two of its seven runs, against four of seven, for
"most firms' orders wait for it". In one of those two a machine lost 3.1 of its 8 cores.

## 32 logs on 24 hosts

Each row is one run, with 16 clients. The limit for 12M/s is that of the earlier tables.

| Build | Offered | Half, 90% and all clients done, s | Limit, s | Committed, M/s | p50; p99, ms (limit 6.3) | Left | Mean and highest steal |
|---|---|---|---|---|---|---|---|
| New | 1.6M/s for 10 s | 10.05, 10.08, 10.08 | 10.01 | 1.59 | 23; 156 | 18 | 0.7, 3.0 |
| `9ad83eb4` | 12M/s for 4 s | 5.19, 5.32, 7.53 | 4.01 | 6.38 | 107; 2,550 | 171 | 0.6, 4.6 |
| New | 12M/s for 4 s | 6.44, 6.65, 8.13 | 4.01 | 5.91 | 323; 3,439 | 152 | 0.9, 4.6 |

**So the fall from 6.2 to 3.4M/s was mostly the machines'.** The release with the suspected window commits 6.4M/s where they lose 0.6 cores, and committed 3.4M/s where they lost 2.0.
The new code is slower in this one pair of runs, with half as much steal time again, so its gain on four logs does not show here.

| Of 8 cores, at 12M/s: new (`9ad83eb4`) | A host | A client |
|---|---|---|
| Computing in user space, with polling | 1.9 (1.8) | 1.5 (1.4) |
| Sending and receiving: the kernel, with the tunnel's 0.8 | 2.6 (2.8) | 1.8 (1.9) |
| On disk (I/O wait) | 0.3 (0.3), for 109 (125) MB/s | 0 |
| Waiting for the virtual machine's host (steal) | 0.9 (0.6) | 1.0 (0.6) |
| Idle: waiting for the network and the slowest replica | 2.2 (2.3) | 3.5 (3.8) |
| Bytes in and out, MB/s | 182 and 54 (174 and 29) | 35 and 229 (16 and 233) |
| Packets out, per second | 34,000 (39,000) | 25,000 (28,000) |

**Why the last were last.** The tail from 90% to the last client is 1.5 s, and 2.2 s for `9ad83eb4`. In both runs one client machine lost 4.6 cores. Up to the 90%, the clients wait for
the slowest partitions, whose medians range from 35 ms to 2.5 s.

**What stands in the way** of 25M/s: a commit waits for the slowest of three machines, and several lose over a third of their cycles. In the overload the views still change, and the new code's hosts send
and its clients receive twice the bytes. The verifiers' 0.09 cores suggest signed resends, which were not counted.
