# Figures of earlier commits

The manual has only figures of the current code, each once. These came from earlier commits, and stood beside the components that they describe.
Each section is the text that left the manual, with its command and machine. [The final figures](final-figures.md#figures-that-left-the-manual) has those of the commit path.

## Engines

These figures are from commit `587a8ef`, which has no lanes, and were not measured again.
The cluster, the three engines and the load share one 32-vCPU AMD EPYC virtual machine and its virtual
disk. Each figure is the range of three runs with 600 firms, from
`bench/cluster/measure_cluster.py SCENARIO --rate RATE`.

| `trading` | Commit p50 | Order to Accepted, p50 | p99 | Engine lag p50 |
|---|---|---|---|---|
| 100,000/s, shared memory | 10-12 us | 18-20 us | 0.1-1.0 ms | 14-15 us |
| 1.5M/s, shared memory | 32-37 us | 55-109 us | 5-11 ms | 43-93 us |
| 1.5M/s, shared memory, 22 cores of a busy host | 38-52 us | 3.4-3.7 ms | 28-29 ms | 2.8-3.1 ms |
| 1M/s, loopback network | 0.5-0.6 ms | 0.8-1.1 ms | 10-19 ms | 0.5-0.7 ms |

At 1.5M/s there are 700,000 fills and 3M output messages per second. At 2.5M/s the engines fall behind:
they apply 2.0 to 2.2M entries per second. On 22 cores, the standard workload's commit p50 is 20-23 us
without engines (`latency`) and 21-24 us with them (`latency-with-engines`). Its p99 rises from
0.2-0.5 ms to 1.5-3.9 ms, probably because the threads then compete for cores.

| `engine-replay`, after 4.5M entries | Time |
|---|---|
| The busiest firm reads its messages, about 1.3M, again | 0.6-0.8 s |
| `tail --replica 0`, and `tail --quorum` | 0.8-1.0 s, and 1.2-1.5 s |
| An engine restarts from its snapshot and replays 1.5M entries | 0.6-0.7 s |
| A wiped engine replays all of them | 1.6-2.0 s |

| `exchange_benchmark`, open orders (one run) | One entry | `save_state()` | `restore_state()` |
|---|---|---|---|
| 1,900 | 215 ns | 0.02 ms | 0.6 ms |
| 108,000 | 155 ns | 0.9 ms | 37 ms |
| 1,070,000 | 187 ns | 25 ms | 495 ms |

## Durable readers

From the acknowledgment until the reader has the entry, in two runs of `bench/storage/measure_durable_delivery.py`: one order at a time, shared memory, a 32-vCPU
Intel Xeon virtual machine, and one virtio disk whose append and sync took 0.14 to 0.17 ms. All replicas share that disk, so their syncs wait for each other.

| Reader | p50, ms | p90, ms |
|---|---|---|
| `Subscriber` of two replicas | 0.05 to 0.06 | 0.07 to 0.08 |
| `Subscriber`, durable | 0.52 to 0.61 | 0.68 to 0.73 |
| `OutputReader` | 0.13 to 0.15 | 0.17 to 0.19 |
| `OutputReader`, durable | 0.54 to 0.62 | 0.67 to 0.77 |
| `Client::get_durable_index()`, which follows the replicas' periodic reports | 17 | 19 |

## Fetching

It wipes a replica of an idle local cluster, which then fetches a table and the older segments. The `slow-link` case needs root. These figures are
from a 32-vCPU Intel Xeon virtual machine that ran other tests meanwhile, with the logs on tmpfs and orders of the standard workload. Each is the range of three runs, or of two on the slow link.

| Links between replicas | Table of 35 MB | Backfill of 1.3 GB | Limit |
|---|---|---|---|
| Shared memory | 1.00-1.05 GB/s | 1.40-1.53 GB/s | For a table, SHA-256 on one thread, at 1.25 GB/s |
| Network, on loopback | 0.53-1.06 GB/s | 0.89-0.93 GB/s | For a backfill, each end's one thread for the link |
| 50 Mbit/s, with 9 MB and 42 MB | 4.2 MB/s | 4.0-4.1 MB/s | Ring tags and packet headers leave 4.5 MB/s |

On another such machine, loopback gave 0.41-0.56 GB/s for the table and 0.48-0.60 GB/s for a backfill of 0.4 to 0.5 GB.

On the slow link, the host received 2 to 9% more than one copy with its framing, heartbeats and view changes included. On a disk, a source reads 1 MiB at a
time, so its read rate limits a backfill.

## Links

All figures are from 32-vCPU AMD EPYC virtual machines, over loopback.
performance.md has the commit latencies.

### Budget of a hop

| Step, for a datagram of 200 B | CPU time |
|---|---|
| `send` on a dialer's socket, which on loopback includes the receiver's network stack | 5.0 us |
| `sendto` on an acceptor's socket | 5.6 us |
| Its share of a `recvmmsg` of 16 | 0.9 us |
| Polling an empty socket | 0.5 us |

A hop therefore takes at least 5.4 us. Under load it takes 11 to 20 us, because a message also waits for the sender
thread's current call and for the receiver's current pass. `AF_XDP` bypasses a part of that.

### Separate clients

`slotlog bench --transport network --size 64 --client-per-firm --duration 1`, with 600 firms at 1.5M orders/s and the logs
on tmpfs. The rate counts until the last commit. An order that shares no packet costs each replica about 7 us, and its
client 20 us. Ten threads poll the 600 clients in turns, which adds to the latency.

| Run | Committed | p50 | p99 |
|---|---|---|---|
| 1 | 1.43M/s | 2.3 ms | 184 ms |
| 2 | 1.49M/s | 1.6 ms | 12 ms |
| 3 | 1.49M/s | 1.9 ms | 26 ms |

### One link

`build/release/bin/link_benchmark` measures one link between two spinning threads. These are medians of
three runs of commit `587a8ef`, on a machine that was busy with other work.

| | Shared memory | TCP | Datagrams |
|---|---|---|---|
| Round trip, 64 B | 1.2 us | 21 us | 7.8 us |
| Round trip, 4 KB out | 2.1 us | 21 us | 9.8 us |
| 64 B records per second, 256 per flush | 28M | 5.9M | 14.6M |
| 4 KB records per second, 16 per flush | 2.6M | 0.16M | 0.17M (over TLS) |
| Set-up of a firm's link, one run | 1.1 ms | 2.8 ms | |

`bench/link/compare_under_loss.sh build/release/bin/slotlog 10 --rate 10000 --duration 1 --firms 20`
runs a cluster at an MTU of 1500 with 1% loss. The ranges of commit latency in three runs of commit `587a8ef`:

| `network_path` | p50 | p90 | p99 |
|---|---|---|---|
| `tcp` | 198-261 us | 1.6-15 ms | 16-33 ms |
| `datagrams` | 66-75 us | 0.15-0.34 ms | 1.0-45 ms |

## A killed leader on the network

On loopback, `bench/cluster/measure_cluster.py leader-kill --transport network --size 64` had commit gaps of 1.0 to 1.5 ms in
four runs.

## Memory nodes

`build/release/bin/memnode_benchmark` at commit `587a8ef`, on shared-memory links with the state in memory, on a 32-vCPU
AMD EPYC virtual machine that other jobs shared (load average 23):

| Case | Three runs |
|---|---|
| One batch outstanding: both votes sent to both answers read | 2.3, 2.3 and 0.9 us |
| 128 batches outstanding | 8.2, 10.0 and 8.2 million votes/s |
| One batch outstanding, while the third replica sends 64 reads per batch | 5.7, 6.0 and 6.0 us, including the sending of the reads |

## The ring

`build/release/bin/ring_benchmark --benchmark_min_time=0.1` at commit `587a8ef`, on a 32-vCPU AMD EPYC virtual machine. Nanoseconds: median
(range) of three runs. The plain ring trusts its writer and has no tags or checksum. Cross-thread figures vary with the
distance between the two cores.

| Measure | Body | Plain ring | This ring | With streaming stores |
|---|---|---|---|---|
| Write and read in one thread | 64 B | 7 (6-7) | 56 (56-59) | |
| | 4 KB | 170 (168-170) | 684 (663-869) | |
| The same over 600 rings | 64 B | 45 (45-57) | 72 (72-186) | |
| | 4 KB | 518 (499-909) | 1,344 (1,301-2,453) | |
| Round trip between two threads | 64 B | 176 (165-607) | 909 (880-1,036) | 981 (804-1,018) |
| | 4 KB | 3,021 (1,123-3,275) | 4,921 (2,339-5,573) | 3,533 (2,939-4,190) |
| Per record, one way between two threads | 64 B | 33 (25-68) | 42 (37-109) | 42 (41-45) |
| | 4 KB | 1,063 (216-1,269) | 1,826 (594-1,945) | 669 (649-764) |

Calling `read_record()` on 600 idle rings takes 4.1 us.

## RDMA

`build/release/bin/link_benchmark --benchmark_filter=record_cost` sends and receives records over shared memory
in one thread. These are nanoseconds of processor time per record, as the median (range) of three runs on a busy
32-vCPU AMD EPYC virtual machine:

| Record | Plain | Sealed | Added, at both ends together |
|---|---|---|---|
| 64 B | 87 (76-94) | 170 (164-173) | 83 |
| 1 KB | 241 (239-243) | 488 (475-507) | 247 |
| 4 KB | 670 (586-671) | 1,257 (1,199-1,309) | 587 |

A client puts up to 32 orders in one record, so under load they share a seal.

### Work per order

`tests/guest/guest.py 'bench/link/count_rdma_work.py build/release/bin/slotlog 100 2000'` runs the standard order
sizes from eight firms in a guest with two cores. These are the counts of one run, heartbeats included:

| Process | Orders/s | Posts per order | Completions per order | Bytes written per order |
|---|---|---|---|---|
| Client, to all three replicas | 100 | 4.0 | 3.0 | 823 |
| Leader | 100 | 7.7 | 6.1 | 960 |
| Follower | 100 | 7.0-7.2 | 5.5-5.6 | 828-837 |
| Client, to all three replicas | 2,000 | 0.19 | 0.06 | 657 |
| Leader | 2,000 | 0.32 | 0.22 | 151 |
| Follower | 2,000 | 0.30 | 0.20 | 201-204 |

At 100 orders per second an order travels almost alone. At 2,000 the guest is busy, and orders share records and
writes as they do at high rates on a real host. The guest's threads sleep between messages, so most completions
here, and many posts, are wake-ups. Threads that spin get one completion per 32 posts.

## The estimated rate over RDMA

### Rate

With the counts of the busy guest, and 100 bytes of headers and framing per post:

| Resource | Use per order | Limit, orders/s | Share at 3M orders/s |
|---|---|---|---|
| A replica's port, inbound: a third of the client's bytes, and at most one replica's output | 460 B | 27M | 11% |
| One client host's port, outbound | 680 B | 18M | 16% |
| A replica's adapter: its posts, the peers' and their acknowledgments | About 1.5 packets | Over 100M | 2% |
| A replica's cores, for posts and seals | About 0.15 us | | Half a core, spread over its lanes |

So the network allows about 18M orders per second from one client host, and the cores set the limit, somewhat below
that of shared memory.

## Storage

One replica on a 32-vCPU Intel Xeon virtual machine with a virtio disk and ext4, while other programs ran. `TMPDIR` selects the file system.

| Operation | Command | Result |
|---|---|---|
| Writer, on tmpfs; on the disk | `storage_benchmark --benchmark_filter=time_writer` | 1.6-2.0 GiB/s; 1.3 GiB/s |
| Checkpointer, with 600 busy sessions of 64 B orders; of 4 KB orders | `storage_benchmark --benchmark_filter=time_checkpointer` | 1.1 GiB/s, or 14M orders/s; 1.5 GiB/s |
| `verify` of three logs of 10M orders of 64 B, on tmpfs | `slotlog verify DIR` | 0.5 s |

On tmpfs the kernel's allocation of pages limits the writer. A checkpointer that falls behind delays retention, but no commit.

With `durability = "disk"`, 1.5M orders/s of the standard workload write 480 MB/s to each replica's disk.
`bench/storage/measure_disk_durability.py` compares the commit latency with a bare sync.

A restart replays at most what follows the newest stored table. Of each older segment it reads 8 KiB, on 16 threads, and up to 1 MiB more
if the manifest does not list it, as at the first start after an upgrade. It also reads the journal, which has 486 bytes per retained
checkpoint. From `bench/cluster/measure_cluster.py restart --duration 1.5` at
commit `587a8ef`, on 22 vCPUs of an AMD EPYC virtual machine, the median of three from the start of the process to a full view:

| Log | After `kill -9` | After a clean shutdown |
|---|---|---|
| 0.47 GB | 0.38 s | 3.0 s |
| 4.9 GB | 0.34 s | 2.4 s |

After a clean shutdown a replica first allocates a new 512 MiB buffer. These were also its fourth to sixth
restarts in a row, which lengthens its probation.

## The standby

On four cores that it shared with the cluster, a standby copied 1.5 to 1.8 million
orders per second.

## Disk durability, and long paths

### Disk durability

`bench/storage/measure_disk_durability.py` runs the standard workload on one 32-vCPU machine. One replica uses the virtual disk
and the other nodes use tmpfs, which approximates a disk per replica. A *bare sync*, one direct write of 4 KiB and its
`fdatasync`, took 53 us on an Intel Xeon virtual machine. Each value is one run of 1 s.

| Offered orders/s | Committed orders/s | p50, us | p50, bare syncs | p99, ms |
|---|---|---|---|---|
| 1,000 | all | 218 | 4.1 | 0.55 |
| 1,500,000 | all | 272, 322 | 5.1, 6.1 | 4.8, 5.7 |

The segments share the device with the buffer, so the latency rises when its appends are slow. Shortly after several GB of other writes, the p50 at 1.5M orders/s was 0.85 to 2.2 ms.

### Datagrams on long paths

A link uses TCP alone if its round trip exceeds 1 ms.
To check that, an earlier design, whose datagrams were repaired over TCP, with
`experiments/long_path_datagrams` ran beside `network_path = "tcp"`: three hosts and one client of 4 vCPUs,
an MTU of 1500, three alternating runs of `slotlog bench DIR --duration 3` with 40 firms. Each cell is the
median p50 / p99 in ms.

| Round trip | Loss | Load | Datagrams | TCP |
|---|---|---|---|---|
| 2 ms | none | 10,000 orders/s | 5.9 / 12 | 5.7 / 13 |
| 2 ms | 1% | 300 orders/s | 6.1 / 15 | 5.8 / 15 |
| 2 ms | 1% | 10,000 orders/s | 6.9 / 22 | 5.9 / 12 |
| 2 ms | 1% | 1,000 4 KB orders/s | 7.0 / 25 | 8.6 / 36 |
| 20 ms | 1% | 300 orders/s | 70 / 116 | 72 / 106 |
| 20 ms | 1% | 10,000 orders/s | 124 / 413 | 101 / 209 |
| 20 ms | 1% | 500 4 KB orders/s | 91 / 221 | 80 / 219 |

## Failover

What clients see when a replica dies, pauses or lies. liveness.md has the
rules. The method is that of the other figures. Unless stated, a run uses shared
memory, the standard workload at 1.5M orders/s and default settings, but `minimum_failure_timeout_us = 10000`, and verifies every order.

### A killed leader

![Commits and latency around a SIGKILL of the leader](failover.svg)

The plot and the figures of this section are from commit `587a8ef`, which has no lanes, and were not measured again.
`bench/cluster/plot_failover.py` draws the plot. The other commands are arguments of
`bench/cluster/measure_cluster.py`.

| `leader-kill --repeat 21` | Median | Worst |
|---|---|---|
| From the kill to the next view | 1.0 ms | 2.8 ms |
| Longest commit gap within 50 ms of the kill | 1.3 ms | 5.0 ms |
| Highest latency of any order | 1.9 ms | 8.4 ms |

The commit gap can outlast the view change. With exit links on the loopback network, it was 1.0 to 1.5 ms.
Gaps near 4 ms come from sharing one host: the dead process frees its memory on a core that a memory node or
a client needs. When a replica hangs or its host dies, the failure timeout precedes the
view change. With a memory node down as well (`--kill-memnode`), the longest gap was 4.6 ms (6.0 at worst, six
runs).

### Pauses and outages

A pause below the failure timeout changes no view. These are single runs on 32 vCPUs, except the last row.

| Case | Result |
|---|---|
| Six pauses of 60 ms of a pair's leader, at 1M orders/s | The highest latency is 75 ms, and the failure timeout stays at its floor |
| A replica pauses for 30, 100 and 200 ms | The full view returns 50 to 60 ms after the pause ends. Other runs took 0.2 to over 2 s |
| Six checkpoints at 0.5M orders/s over the loopback network | No view change |
| `two-down`, over either transport, three runs each of commit `587a8ef` | Refusals start 70 to 90 ms after the kill |

### A lying replica

`bench/adversary/measure_adversary.py` runs each behavior of the adversary as the
leader and as a follower, and prints which targets a run missed. These are 112 runs of 1.6 s on 32 vCPUs, made before
early acknowledgments and direct firms, and without their six behaviors. Without a lie, the p50 was 9 to 32 µs.

The targets apply to these behaviors. A liar that also stalls its pairs can stop commits for about three failure timeouts.

| Target | Result |
|---|---|
| No order is refused | Met in every run |
| No commit gap exceeds 25 ms | Met in every run; the longest was 21 ms |
| The p50 is under 20 µs again within 1 s | Met in 71 runs. 22 more were within 1.25 times their p50 before the lie, and 19 were at 21 to 173 µs. Of those, 17 were repeated when the host was faster, and 13 then met it |
| A targeted firm's p50 is under 1 ms | Met: 19 to 54 µs, and 330 to 350 µs with `ignore-unsigned-firm` |
| Under 1% of the time in stalls | 0.82% for `fail-after-readmission` as the leader, with `--duration 31`. Not measured over a minute |

With early acknowledgments and direct firms, 24 further runs covered those six behaviors, the six runs that still missed, and
`withhold-echoes`, `equivocate` and `skip-blocks`. None refused an order, the longest gap was 17 ms, and 22 met every target.
`large-record-flood` raised the p50 from 11 to 21 µs in both roles.

A delay below the threshold
replaces no member. `ignore-unsigned-firm` looks like one faulty firm, so that liar stays and the firm signs its orders. Five runs with
`--client-per-firm` met every target. The scenario `LatencyBound.NoBehaviorKeepsAnyFirmSlow` runs every message behavior in the
simulator, and requires gaps of at most 25 ms and a bound on each firm's median. With the failure timeout of a host without pauses,
`NoBehaviorStopsCommitsFor10MillisecondsOnAHostWithoutPauses` requires at most 10 ms, or 12 ms with signed pairs.

### Faulty firms

`bench/adversary/measure_faulty_firms.py` runs a behavior of the faulty client in 100 firms for 1 s.
These are single runs. No order was refused, and after the firms had exited the p50 was within 1.1 times the earlier one.

| Behaviors | The other firms' p50 |
|---|---|
| Twelve, such as `equivocate`, `omit-replica` and `query-flood` | At most 1.2 times that before, with no view change |
| `bad-signature-flood` | 1.4 times, with no view change |
| `order-flood`, `censored` | 770 and 370 µs, with up to three view changes |

The last two send valid orders as fast as they commit, which overloads the cluster. Only a rate limit
prevents that.

### No fault

`stability` counts refusals and view changes for any `--duration`. `--steal SHARE` adds real-time threads that take that share of
each core in slices of 1 to 20 ms. Each row has runs of 0.5 to 5 s, and no order was refused.

| Options | View changes | p50 |
|---|---|---|
| `--transport network --rate 500000` | 0 | 103 µs |
| Overload: `--size 64 --rate 9000000`, and `--rate 6000000` over the network | 0 in three runs | |
| Overload of the writers: `--size 4096 --rate 600000` | 1 in each of two runs, when one buffer filled first | |
| `--steal 0.1` | 0 to 5 in three runs | 23 µs to 6.6 ms |
| `--steal 0.33` | 5 and 6 | 11 and 34 ms |

With `--steal 0.1` and a liar, two runs refused no order, and their longest gaps were 15 and 33 ms.

## One firm, by interface

The figures of this section are from commit `587a8ef`, which has no lanes, and were not measured again.

One firm in a closed loop, over shared memory, with the cluster, three echoing engines, the gateway and the
client on one 32-vCPU AMD EPYC virtual machine. The log is on its virtual disk. Each cell is the median
of three runs, with their range for throughput. The client checks that every order completes, in order.

```sh
cmake --build --preset release
bench/interfaces/measure_interfaces.py --duration 0.4 --repeat 3
```

Median latency in µs, with one order outstanding:

| Path | Until | 64 B | 4096 B |
|---|---|---|---|
| C++ | the commit | 6.5 | 14.3 |
| C | the commit | 6.4 | 13.5 |
| Python | the commit | 12.8 | 19.4 |
| C++ with `OutputReader` | the engines' answer | 7.8 | 17.0 |
| Gateway, over loopback TCP | the engines' answer | 32.1 | 39.7 |

Thousands of orders per second, with up to 256 outstanding:

| Path | 64 B | 4096 B |
|---|---|---|
| C++ | 1,670 (1,010 to 1,940) | 166 (161 to 170) |
| C | 1,840 (1,740 to 1,970) | 165 (158 to 175) |
| Python `submit` | 355 (279 to 388) | 131 (113 to 136) |
| Python `submit_batch` | 778 (614 to 827) | 157 (133 to 162) |
| C++ with `OutputReader` | 1,490 (1,320 to 1,590) | 172 (168 to 178) |
| Gateway | 1,200 (1,190 to 1,470) | 112 (111 to 122) |

These are one session's limits, which its window sets; performance has the cluster's.

- The C API's cost is below the noise. A call from Python costs about 1 µs.
- The gateway adds two loopback TCP hops. Its throughput here depends on a client that writes many orders
  at once, because the gateway makes one system call per read and one per connection with new output.
- The latencies hold while orders arrive often enough to keep the threads
  spinning. After a pause, each sleeping thread on the path adds a wake-up, and an answer
  through the gateway takes 0.3 to 0.7 ms on this machine.

## Administration

From commit `587a8ef`, which has no lanes, and not measured again. At 1.5 million orders per second from 600 firms, over shared memory, with the log on a tmpfs. The cluster
and the load had 22 cores of a 32-vCPU AMD EPYC virtual machine, and other work ran on the rest. No order
was refused.

```sh
TMPDIR=/dev/shm bench/cluster/measure_cluster.py hand-over add-firm --repeat 2
TMPDIR=/dev/shm bench/cluster/measure_cluster.py rolling-restart --duration 14
```

| Operation | Takes | Effect on orders |
|---|---|---|
| `add-firm`, 2 runs of 6 commands | 46 and 47 ms | Highest latency during a command: 0.6 and 0.7 ms in the median, 1.2 ms at worst |
| `hand-over`, 2 runs of 6 commands | 62 and 72 ms | The same: 1.0 and 3.3 ms in the median, 78 ms at worst |
| Restart of all three replicas, 1 run | 9.9 s | Longest time without a commit: 4.4 ms |

## Faults on separate machines

### Faults

These runs are of one log before 0.4.0, with an MTU of 1500. One client machine offers 50,000 orders per second from 30 firms, each with its own `Client`, which nearly saturates its tunnel.
Eight users of a gateway on that machine each send 100 orders per second and check every answer. Most of these
clusters had three machines of 4 vCPUs, each with a replica, a memory node and an engine.

| Single fault | Runs | Orders | Refused | Users disconnected | Longest commit gap |
|---|---|---|---|---|---|
| Each adversary behavior, as the leader and as a follower | 138 | 69 million | 0 | 0 | 0.44 s |
| A replica is killed; its machine is paused, loses power, or is cut off from its peers, the client or both; its packets are delayed by 40 to 80 ms, 15% lost, or limited to 20 Mbit/s | 27 | 24 million | 0 | 0 | 0.17 s |

With `durability = "disk"`, all six machines lost power four times under about 100,000 orders per second, twice with one
replica already down. The cluster resumed without an operator, and each replica's log held all 5.3 million acknowledged
orders at their indexes.
