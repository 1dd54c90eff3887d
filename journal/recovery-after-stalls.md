# Recovery after stalls

**Problem.** On a host that withheld a few percent of the cycles, 1.5M orders/s over the network had a p99 of seconds. The suspects were the
flow controls: signed resends, the congestion window, credits and a session's window.

## Method

`slotlog bench --transport network` runs the standard workload on 24 cores of a 32-vCPU virtual machine, with logs on tmpfs and without link-time
optimization. `steal_cycles` runs on the same cores. Each figure is one verified run of 4 s, in which the virtual machine's own steal time was below
0.6 vCPU-seconds. A temporary build switched the controls off, and timed what held up the busiest firm. Threads' times are from `schedstat`.

**The limit.** The busiest firm offers 215,000 orders/s through a window of 256, so its mean round trip must stay below 1.19 ms. It is 0.07 ms without
stalls. A slice of `steal_cycles` lasts up to 20 ms, and an order that meets one waits for its rest or until the scheduler has moved the thread.

## Sender threads

With `--until answer` and 15% of the cycles stolen:

| Change | M/s | p50, p99, ms | Busiest firm's round trip, ms | Share of its time behind its window, its link's limit, the credit, the congestion window |
|---|---|---|---|---|
| None | 1.40 | 21, 1,720 | 1.2 to 1.6 | 62%, 22%, 0, 0 |
| No resend timeouts | 1.29 | 65, 3,574 | 3.4 to 7.2 | 10%, 71%, 0, 0 |
| A window of 1,024 orders | 1.44 | 29, 2,005 | 2.7 to 3.2 | 15%, 59%, 0, 0 |
| Both | 1.47 | 22, 709 | 2.6 to 3.0 | 27%, 51%, 0, 0 |
| **No sender threads** | 1.50 | 1.2, 21 | 0.5 to 0.6 | 31%, 1%, 0, 0 |
| Sender threads that sleep after stalls (chosen) | 1.50 | 2.1, 200 | 0.5 to 0.9 | 44%, 4%, 0, 0 |

I expected the session's window to be the cause, because the busiest firm waits behind it. But a larger window only moved the wait to the next limit.
The round trip was the cause. Six spinning sender threads took 4.5 cores, so the lanes and ordering threads waited for a core for 14 to 20% of the time, against 5%
without them. And each is one more thread whose stall holds up a commit.

A sender thread slept only after losing half of 40 ms, and then for 100 ms. It saves an order about 30 us, and stalls of 4 ms for 1.5% of the time cost as much.
So each thread now has a budget of 0.5% for its stalls, and sleeps until an excess is repaid. On a quiet host it never sleeps: the commit's p50 and p99 were 70 and 157 us, against 73 and 220.

After that change, with 20% stolen, no flow control by itself keeps a backlog in single runs. Most of each p99 is from the first 0.3 s, in which the sender threads use up their allowance.

| Switched off | M/s | p50, p99, ms | Signatures per second of one generator thread |
|---|---|---|---|
| Nothing | 1.50 | 4.6, 179 | 340 to 630 |
| Signing after a replica's report of a delay | 1.50 | 6.1, 325 | 310 to 820 |
| All signed resends | 1.49 | 5.3, 123 | 0 |
| The credit and the congestion window | 1.49 | 5.0, 292 | 140 to 690 |
| A link's limit on outstanding orders, raised fourfold | 1.50 | 4.4, 198 | 270 to 1,060 |

With 20% stolen, the commit's p50 and p99 fell from 0.95 and 95 ms to 0.23 and 16 ms without engines, and the answer's from 42 and 3,037 ms to 4.6 and 179 ms.

## The gateway

`--interface gateway` runs no sender threads. Its collapse is one of cores, with 5% of the cycles stolen:

| Cores; workers + generator threads | M/s | p50, p99, ms | Time that an ordering thread waits for a core | Busiest firm's round trip, ms |
|---|---|---|---|---|
| 24; 3 + 3 | 1.50 | 3.6, 24 | 5% | 0.3 to 0.4 |
| 32, of which other work used most of 8; 6 + 6 | 1.42 | 12, 1,971 | 32% | 0.9 to 3.2 |
| The same; 4 + 4, and engines that stay on one thread | 1.50 | 7.1, 78 | 15% | |
| The same with `idle_mode = "spin"` | 1.17 | 103, 4,463 | 26% | |
| 24; 5 + 5 | 1.40 | 21, 1,653 | 27% | |
| The same with time slices of 0.1 ms, by `sched_setattr` | 1.29 | 28, 2,668 | 32% | |
| The same with the workers at nice 10 | 1.36 | 23, 2,055 | 30% | |
| The same with the lanes, ordering and order threads at nice -10 | 1.43 | 40, 1,200 | 23% | |

The last four rows had 0.6 to 3.7 vCPU-seconds of steal time. No scheduling hint replaces a core: once polling threads share cores, the round trip exceeds the limit, and the busiest firm falls behind.

On an idle machine of 32 cores, with 4 + 4 threads and 5% stolen, these are the p99s in ms of four rounds of 6 s, at 1.46 to 1.50M/s. The variants always ran in this order:

| Variant | p99 |
|---|---|
| The defaults | 1,887, 96, 200, 526 |
| A thread stops spinning only after two slow yields in a row. Not kept | 30, 363, 45, 877 |
| A resend timeout of 1 s | 50, 18, 59, 14 |

Two more rounds, in which the virtual machine itself waited 38 and 86 vCPU-seconds, had 826 and 6,342 ms with the defaults.

**The target of 20 ms is missed, and what stands in the way** is the busiest firm's window together with signed resends. The tail is before the leader's timestamp, and the busiest firm's p99 is 2.5 to 17 times
that of the eleventh. A stall of over 10 ms makes every waiting session of a link sign. By the code, the leader then suspends those firms' direct status, for up to 10 s, and a shared link's batch needs
echoes if any of its firms does. That mechanism was not measured.

Now only one session of a link signs per timeout while that link commits nothing. A censored firm whose link has no other commits can wait two more timeouts. **The gain is not shown**: on 24 cores with
6 to 21 vCPU-seconds of steal time in each run of 3 s, the p99 was 2,936 ms without the rule, 2,198 and 1,351 with it, and 4,043 and 910 with a timeout of 1 s. The simulator's clients have one session each, so it does not check the rule.

A larger window remains to try. The session table keeps one window of acknowledgments per session, so this changes the disk format and multiplies the checkpoints' size.

## A long path

[On separate machines](long-path-packets.md) the congestion window was the suspect for a regression. A program that forwards between TUN devices joined three hosts and a client with a round trip of 2 ms.
A packet costs each host 40 us, and each host stalls for 20% of the time, for up to 60 ms. 600 equal firms send 64 B from four threads, which has commit latencies of 10 to 150 ms.

| Offered, k/s | Client | Committed, k/s | p50; p99, ms |
|---|---|---|---|
| 200, beside a busy machine's other work | The earlier window | 194, 152 | 98, 371; 417, 2,106 |
| | No congestion window | 197, 186 | 65, 111; 190, 600 |
| 150 | The earlier window | 147, 139 | 82, 112; 484, 591 |
| | The fifth row of the next table | 147, 148 | 82, 104; 333, 793 |
| | No congestion window | 147, 146 | 115, 90; 625, 200 |
| 400 | The earlier window | 193, 167 | Overload |
| | The fifth row of the next table | 182, 174 | |
| | No congestion window | 169 | |
| | A link's limit raised fourfold | 260 | |

So the window costs little here, and only in some runs. Two links had unsent output at up to 4% of its samples, each time after a stall. One such sample lowered the tolerated delay from 200 to 20 ms for
2 s, and every commit of such a path is that late. A tunnel that is itself the bottleneck probably has more such samples, but this reproduction does not show that.

**The tighter limit was a shared link's.** Its response ring of 512 KiB held the acknowledgments of 3,584 orders, which is 45,000 orders/s at 80 ms. The ring now has 1 MiB, which costs a replica 0.5 MiB per shared link.

A stall and a switch's full queue both give a latency of 100 ms with nothing unsent. These rules were tried against the simulator's `SaturatedNetwork` and against `saturation_campaign.py`,
whose five cases ran at once:

| Rule | Simulator | Longest wait of the campaign's runs, s |
|---|---|---|
| Earlier: one sample with unsent output lowers the tolerance for 2 s | Passes | 0.99 |
| No use of unsent output, and two late samples in a row. Tolerances of 200, 100 and 50 ms | 2, 5 and 0 of 30 fail. The last would throttle every path above | |
| Two late samples in a row, each judged by its own unsent output | One slow link of three has its replica replaced | |
| The same, and two samples with unsent output stop the growth for 2 s | Passes | Over 1 in two cases of each of three runs: 100 clients doubled three times together when the 2 s ended |
| The same, and a late sample raises the limit by only a quarter | | 1.04, 0.67, 1.59, with up to 17 vCPU-seconds of steal time |
| The same, but one late sample lowers it | | 0.75, 0.77, in the same period |
| Chosen: one sample beyond 200 ms lowers it, or two with unsent output beyond 20 ms | Passes | 0.93 in one run with 52 vCPU-seconds of steal time, and no refusal. One case changed the view |

On separate machines, four logs then committed 1.83 and 1.68M of 2M orders/s. `9ad83eb4` committed 1.11 and 1.00M, and `ec1e2878` 1.34 and 1.63M. Those runs do not separate these two changes from others since.
