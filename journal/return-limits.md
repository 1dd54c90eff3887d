# What limits a replica's return

This continues [rejoining under load](rejoining-under-load.md). The target is a full view within 10 s of the return, with no refusal, no wait of 1 s and no later view change.

*Idle* runs had 32 idle cores and link-time optimization. *Shared* runs had 24 cores of a virtual machine whose other cores compiled, and whose host stole cycles. All logs were on tmpfs.
Above about 20 vCPU-seconds of steal per minute, a run shows causes, but says nothing about a target.

## The runs

All have 10,000 sessions and 1.5M orders/s unless they say otherwise. The idle runs precede the [fix of repeated installations](bugs/bug-returning-replica-installs-repeatedly.md).

| Case | Machine | Steal, vCPU-s | Result |
|---|---|---|---|
| A wipe, and a second fault 15 s later; shared memory | Idle | | Back in 3.4, 3.4 and 4.9 s, with no refusal. **14, 15 and 0 later views** |
| | Shared | 331 | **Refusals.** It installed two tables, and was still recovering |
| The same on the network | Idle | | Back in 9.5, 9.3 and 6.7 s, with no refusal. **0, 9 and 0 later views** |
| | Shared | 160 | **Refusals** |
| A pause of 10 s at 3M/s | Idle | | Back in 8.1, 7.2 and 7.7 s |
| A pause of 10 s; network, 600 firms with a `Client` each | Idle | | **Not back in 10 s** in three runs, with a p99 of 4.3 to 5.7 s |
| | Shared | 50 | Back in 3.4 s, but **an order waited 16.8 s** |
| No fault, 30 s | Idle | | **0, 2 and 0 views**, and a p99 of 117 us |
| A wipe on shared memory, after the fix | Shared | 32; 9 (on 31 cores) | One installation. Back in about 8 s both times, with no later view |
| The same at 1M/s | Shared | 218 | One installation. Back in about 14 s |
| The same at 1.5M/s on a log of 15 s; of 3 s | Shared | 173 in both together | **Not back in 10 s**, and only 1.15M/s committed; back in time, with no later view |
| 600 sessions, a wipe: network at 1M/s; shared memory | Shared | 18 in both together | Back within about 3 s, with no later view during a backfill at 0.55 and 1 GB/s |

## The fetch at 3M orders/s

With no load, a replica fetches 7.2M orders/s. Under the load on 24 shared cores it fetched 2.5 to 4.5M/s. No thread of the catch-up was saturated:
the ordering thread stored for a quarter of the time, and the `log-service` threads were busy for as long. But only 1.5 of the 24 cores were idle.
The ordering thread was off its core for 10 to 40% of the time, waited for a lane for 30%, and for a response for 35%.

So deeper queues should hide the waits for a core. Each run below switched between the variants every 0.4 s, so that they met the same host.

| Variant | M orders/s, in runs with 36, 35 and 161 s of steal | Verdict |
|---|---|---|
| None | 2.6; 2.9; 2.1 | |
| A lane's backlog may reach 2 MiB or more | 2.7; 3.1; 1.8 | The wait moves to the responses |
| Every request asks for 2 MiB | 2.8 | Within the noise |
| Four requests in flight | 2.2 in the second run | They overrun the link's ring of 8 MiB, and time out 15 times a second |
| The same with a ring of 16 MiB | 1.5 in the third run | The wait moves to the lanes |
| That and the backlog | 2.4 in the third run | The only variant that kept the ordering thread busy while it had a core: 6.1M/s of that time, against 4.3M/s |

None was kept. The idle machine meets the target without them, the gain is unproved, and a larger ring takes longer to pre-fault at each reconnection.

## A `Client` per firm on the network

This load saturates the lanes [without any fault](separate-clients.md). In the shared run the cluster committed 1.2M/s before the pause, with 10% of the machine idle.
The median wait was 2 to 8 ms during most of the pause, and 0.2 to 1.5 s during the catch-up, whose threads run on the same host. The busiest firm sends 215,000 orders/s through a window of 256,
so its backlog grows whenever a round trip exceeds 1.2 ms. Its median wait was 10 s, and the generator's lag was 40 us. The case has not run on separate hosts.

## Views after a return

On the idle machine, three of six returns were followed by exclusions. No shared run showed this, probably because stolen cycles raise the failure timeout.
Eight more idle runs on shared memory traced them, and five showed them: the returned replica was excluded 7 to 11 times, each 6 to 30 ms after its admission, until its probation had grown to 1 s.
Each time, 50 to 70% of the samples of lane 0 were late. Those orders were of quiet firms, and waited for that replica's echo, while blocks committed within 0.2 ms. Lane 0 also has the busiest firm.

| Guess | Measurement |
|---|---|
| The backfill's eight hashing threads preempt a lane | No. The exclusions precede the backfill, the lanes had no run delay, and two threads changed nothing: 3 of 4 runs against 2 of 4 |
| Its lanes fault in new pages | No: they had no page fault |
| **It is admitted before the sessions of lane 0 are attached** | The likely cause, but not shown in one run together with the exclusions |

A shared run (11 s of steal, on busy cores) counted the returned sessions every 0.1 s. A lane's count almost stopped several times, for about 0.2 s, and the replica held over 15 of 16 orders while 29% of lane 0's sessions were missing.
A replica waits only 250 ms for further sessions, and a client waits as long for lost attachments. So a stall of the last lane would end that wait. The busiest link is the likeliest to overrun while its attachments are verified.

**Not fixed.** A wait of 1 s would add 0.75 s to each return with 32 sessions or more, and a wipe on the network takes up to 9.5 s already. The better rule counts the open sessions that are still missing,
because an exclusion weighs firms, and an admission weighs orders. `test_wiped_replica_stays_in_the_view` is the expected failure.

One of the eight runs had no full view within 9 s: its restart after the installation took 3.5 s, which elsewhere was mostly the reservation of the heap.

## Views without a fault

With 218 s of steal, a member's lanes and ordering thread waited over 1.5 ms for the heap's only lock three to five times a second. The checkpointer takes it twice per slot.
The heap's [growth under that lock](bugs/bug-checkpoints-change-views.md) is now rare, which also made an installation about 0.6 s earlier on the idle machine. Encoding a table without an allocation per slot was not tried.
In one idle run, a replica that served a backfill was excluded three times, each with 40 to 130 page faults of those threads. Which of these causes the exclusions without a fault is unknown.

## Left as they are

| Case | Reason |
|---|---|
| A backfill makes no progress for up to 15 s after a start | It [waits for the catch-up](vote-first.md). It then shares a thread with the checkpointer, whose lag made one segment take 2 to 3 s instead of 0.25 s. A report of an 18 s stall fits that sum |
| With one peer down, an installation waits 3 s | A shorter timeout would let a liar replace the log during a correct peer's restart. `OneOfferIsInstalledAtOnceWhileTheOtherPeerIsDown` is the expected failure |
| Each command copies the registry of 10,000 firms on the ordering thread | The keys must change before any lane applies the command. Two registries that take turns would avoid the copy, and were not built |
| 50,000 full slots at the full rate | Not run |

## On an idle machine, beside 0.4.0

`bench/cluster/measure_cluster.py` with `--duration 10`, on 32 vCPUs with the logs on tmpfs and link-time optimization. Three rounds alternated 0.4.0 with the candidate, whose script ran both. A dash is a run that ended without a result.

| Case | Commit | Full view after, s | Slowest order, ms | Later views | 0.4.0: full view after, s | 0.4.0: slowest order, ms |
|---|---|---|---|---|---|---|
| `second-fault`, 10,000 sessions | `154aa493` | 3.4, 3.4, 4.9 | 90, 122, 2 | 14, 15, 0 | Never, 10.3, 9.0 | 9,102, 6,073, 6,515 |
| The same | `6bf65929` | 2.9, 5.0, 2.5 | 7, 424, 3 | 0, 0, 0 | Never, 6.8, 11.4 | 4,806, 6,846, 6,419 |
| The same, network | `154aa493` | 9.5, 9.3, 6.7 | 243, 185, 156 | 0, 9, 0 | Never | 5,189, 5,176, 4,600 |
| `return-short-pause`, 10,000 sessions | `6bf65929` | 0.2, 0.3, 0.3 | 9, 9, 9 | 0, 0, 0 | 1.7, 0.7, 1.3 | 75, 147, 81 |
| `return-restart`, 10,000 sessions, network | `6bf65929` | 4.6, 3.5, 3.1 | 337, 144, 29 | 0, 0, 0 | 5.0, 4.9, never | 1,242, 935, 1,997 |
| `return-long-pause`, 10,000 sessions, 3M/s | `154aa493` | 8.1, 7.2, 7.7 | 32, 6, 18 | 0, 0, 0 | -, never, never | -, 971, 628 |
| `return-long-pause`, a `Client` per firm, network | `154aa493` | Never | 5,293, 5,512, 6,992 | 0, 0, 0 | Never | 17,515, 12,179, 7,568 |
| `no-fault`, 10,000 sessions, 30 s | `154aa493` | | 4, 10, 3 | 0, 2, 0 | | 72, 110, 76 |

"Never" means not while the load ran, or before the second fault. Only 0.4.0 refused orders: in the second-fault runs without a return.
The runs of `6bf65929` had 14 to 31 vCPU-seconds of host wait per round, and its wipe came early enough that the replica may have fetched instead of installing. So they do not show that the later views are gone.

The same rounds of `6bf65929` timed the commit path, in microseconds:

| Row | 0.4.0 | `6bf65929` |
|---|---|---|
| Standard, p50; p99 | 14.3, 14.0, 11.2; 104, 120, 76 | 14.8, 14.7, 11.1; 100, 94, 74 |
| Gateway, p50; p99 | 2,245, 1,483, 1,057; 15,532, 10,682, 7,176 | 1,827, 1,696, 1,614; 14,221, 5,341, 3,457 |
| Overload, millions of orders per second | 3.6, 12.7, 12.9 | 11.9, 12.5, 12.4 |

An earlier comparison of `246415d4` with `64adc867` gave 11.9, 12.4 and 2.2 in overload against 4.4, 13.5 and 13.2. The 2.2 had 447 vCPU-seconds of steal, and the 4.4 is unexplained.
So the overload rate may have fallen by 3 to 8%. The candidate's overload runs also had more steal each time, 2 to 7 s against mostly under 2, and the cause was not isolated.
