# Rejoining under load

**Problem.** A replica that returned under the full load could stay excluded until the load ended, and checkpoints of 10,000 sessions changed the view with no fault.
The target is a full view within 10 s of the return, at 1.5M orders/s on both transports and at 3M/s on shared memory.

All runs are on 24 cores of a 32-vCPU virtual machine whose other cores compiled, with logs on tmpfs and without link-time optimization. Each is a single run unless it says otherwise.

## What a replica that is behind does with the firms' orders

A non-member gets back in step by holding the orders that arrive while it fetches the older ones. That works only within its standby window, which a busy session fills
in about 10 ms. Beyond it, every step made the lane slower than a member's, so the lag was stable.

| Option | Verdict |
|---|---|
| Read the firms' rings before the core's inputs | Not built. It holds more orders that the fetch will deliver first |
| Drop a batch that exceeds the window, in the lane | Not built. Quiet sessions' batches would still be held and unpacked, and the rate limit in front of the lane would still pause the link |
| Skip orders while a round of the fetch is long | Written, then replaced. A replica that waits for a table or a peer finishes no round |
| **Skip orders while the lower of the peers' reports is over 16,384 entries ahead** | Chosen. No liar can inflate that. After a pause of 0.3 s with 10,000 sessions at 2M/s, the view was full in 0.9 s instead of never |
| Reset only the slots that diverged | Kept. The reset had a fifth of the lanes' time. On the network at 1.5M/s, a replica that had caught up took 3 s to get in step before, and under 0.6 s after |

The simulator ran 1,500 seeds with a limit of 8 entries, and with an assertion after each reset that every slot's voted cursor equals its committed one.

## The heap

| Option | Verdict |
|---|---|
| Reuse the tables' buffers | Not built. It covers only that allocation |
| **`M_MMAP_MAX = 0`** | Chosen. 10,000 sessions at 2M/s had no view change, against one every 1.2 s |
| Reserve the heap for every configured firm | Rejected: 3.5 GB for 10,000 firms, whether or not they connect |
| **Reserve 16 times the stored table at a start** | Kept. A page fault costs 0.6 s per GB here, and 0.05 s on huge pages. Faults had half of a restart's 4.7 s |

## Checkpoints on shared cores

With three replicas and the load on four cores (network, 500,000 orders/s, 600 firms), the three checkpointers run for 40 ms at the same moment.
`perf sched` showed ordering threads that waited 5 to 9 ms for a core. These runs of 12 s ran side by side, each on its own four cores.

| The checkpointer yields | View changes | p99, ms |
|---|---|---|
| Never | 6 | 20 |
| Every 1 ms, and the writer between a table's steps | 6 | 8.6 |
| Every 0.4 ms; with the writer | 8; 4 | 19; 9.0 |
| Every 0.15 ms; with the writer | 0; 2 | 4.5; 5.3 |
| **Every 0.1 ms, and less often if a yield took over 0.8 ms** | 0, 0, 0, 0, 4 | |

A lower priority was not tried. The thread takes the heap's lock, so starving it would stop the others.

## Where a catch-up's time goes

After a pause at 3M/s with 10,000 sessions on shared memory. The replica must fetch at twice the load's rate to return within the length of its absence.

| Thread | Busy at 4.2M/s, in % of a core | At 5.2M/s | What it does |
|---|---|---|---|
| The source's `log-service` | 56 | 41 | It searched the buffer before each read of a segment block that it held. That search is now skipped |
| `ordering` | About 55 | About 75 | Four copies of each byte take a quarter of it: into staging, the buffer, a lane's list and its queue |
| Three hashing threads, together | 67 | 75 | SHA-256 |
| Each of three lanes | About 25 | About 35 | The session table |
| `writer` | 67 | 70 | The kernel's pages for tmpfs. When the host was slow to supply them, the buffer was full for up to 80% of the time |
| `maintenance` | 100 | 95 | The checkpointer. It may lag, because readmission does not wait for it |

Counting a response's batches while staging them, and a pool for the staged batches, came after these profiles. They address about an eighth of the ordering thread's samples, and were not timed alone.

The spinning threads' figures exclude their idle loops, by symbol. On the network, the fetch ran at 3.0 to 4.2M/s, and the source's `log-service` was 67% busy, a third of it with encryption.

**What stands in the way.** The ordering thread would be saturated at about 7M/s, and the three replicas and the load have more busy threads than the 24 cores.
So a pause of 10 s at 3M/s with 10,000 sessions misses the target. Lanes that read the buffer directly would save two of the copies.

## The runs

Times are from the replica's return to a full view. A *campaign* run is of `rejoin_campaign.py`, and verified every order with no refusal. The others sampled `status` and were stopped at the full view,
so they show no latency. *Early* runs precede the faster fetch.

| Load | Sessions | Fault | Full view after | Slowest order | Run |
|---|---|---|---|---|---|
| Shared memory, 1.5M/s | 10,000 | Pause of 0.3 s | 0.3 s | 10 ms | Campaign |
| | 10,000 | Restart | 3.3 s | | Early |
| | 600, with engines | Wipe | 5.8 s; all six runs missed 10 s before | | `measure_rejoin.py --settle 3`, with 100 s of steal |
| Shared memory, 2M/s | 10,000 | Pause of 0.3 s | 0.9 s; at the first sample | 10 ms; 157 ms | Early; the reproduction, with 9 s of steal |
| Shared memory, 2.5M/s | 600 | Wipe | Within 10 s | 72 ms | The reproduction |
| Shared memory, 3M/s | 600 | Pause of 10 s | 7.7 s; 1.2 s | 5 ms | Campaign; early, on a log so short that it installed a checkpoint |
| | 600, a `Client` each | Wipe | 5.2 s, then several view changes during the backfill | | Early |
| | 10,000 | Pause of 2 s; of 3 s | 4.8 s; 4.4 s | | Both early |
| | 10,000 | Pause of 10 s | **Not within 10 s** | | Campaign |
| | 10,000 | Restart | 2.4 s; 6.9 s | 698 ms; 147 ms | Campaign; one whose start took 3.5 s |
| | 10,000 | Wipe | 5.9 s; **not within 11 s** | 76 ms | Campaign; early |
| Network, 1.5M/s | 10,000 | Pause of 1 s; of 10 s | 1.2 s; 8.1 s | 21 ms in the second | Early; campaign |
| | 10,000 | Wipe | 7.7 s | | Early |
| | 600, a `Client` each | Pause of 0.3 s; restart | 0.8 s; 1.6 s | 704 ms in the second | Early; campaign |
| | 600, a `Client` each | Pause of 10 s | 4.9 s | **24.6 s** | Campaign, with 152 s of steal. The cluster committed only 1.2M/s before the pause |
| Shared memory, 150,000/s, four cores | 10,000 | Restart | 5.6 s, against 10 to 12 s before | | Early |

After the restarts at 3M/s, orders were slow while the replica was still outside the view. The generator lagged by as much, and its threads sign the 10,000 attachments, which is the likely cause.
10,000 sessions with a `Client` each were not run: they exceed this machine's limit of 20,000 open files.

**A second fault** 15 s after a wipe (network, 1.5M/s, 10,000 sessions) **caused refusals** in its one run, from which the host stole 103 s. A download and a restart took 3 to 5 s there.
The log was only seconds old, so after each installation the replica again lacked more than half of it. It installed three tables, and was still recovering at the second fault.
Refusing an offer right after an installation would end that cycle, and was not tried.
The one run on shared memory, with 73 s of steal, failed too: the replica installed one table, and had not caught up 9 s later. Neither case has run on a quiet host.

With no fault, 10,000 sessions at 1.5M/s had a p99 of 125 us over 60 s, against 91 us for 600 over 10 s. That run still had two exclusions within 0.25 s, after a commit gap of 5 ms. The host stole 5.5 s
during it, and the heap grew by 180 MB in those seconds, so either may be the cause. A replica's heap reached 2.6 GB after 42 s, and then stayed there.

While the host stole about a second per second, the reproduction of the checkpoints counted 21 view changes in 14 s, and so failed. Two runs of 10 s in the next minutes point at the host:
10,000 sessions had no exclusion under load and a p99 of 83 ms, and 600 sessions had five and 104 ms. The effect on an operator's command with 10,000 firms was lost in that noise.
The lanes no longer visit every firm for one, but the ordering thread still copies the whole registry.
