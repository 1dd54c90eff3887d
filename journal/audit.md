# Independent audit

## Problem

The authors of the replicas also wrote their tests. This audit, by a model that wrote neither, checked
the promises in `docs/guarantees.md` from outside.

## Method

A Python recorder and checker, kept outside the repository, share no code with the product or with
`tests/cluster`. Three firms with uneven rates (about 2,500 orders per second in total, 64 to 4096
bytes) ran `slotlog submit`. `tail --follow` recorded each correct replica throughout, and a final
`tail` read each whole log. Buffers were 4 MiB.

The 16 configurations were both transports, both pair paths and both durability modes, each with and
without a memory node down. A fault run applied, in random order and mostly to the leader: `kill -9`,
SIGSTOP, a wiped disk and buffer, an old copy of the disk, two replicas killed, and all nodes killed.
An adversary run used one of the 40 behaviors for at least 1.2 s, in one configuration.

| Promise | Check |
|---|---|
| P1 | Each acknowledged order is at its acknowledged index on every correct replica |
| P2 | Live streams and final logs are equal, with no gap, duplicate or decreasing timestamp. Session order holds, and an order acknowledged before another was sent has the lower index |
| P3 | Each delivered payload is one that its firm sent, and no refused order is delivered |
| P4 | No order sent while two replicas are down is acknowledged before one returns |
| Progress | Commits continue, no order stays unknown, and each fault run returns to a full view and passes `verify` |

Into each fault run's record the checker planted a loss, a duplicate, a reordering and a forgery (in
all logs alike, so that comparing replicas cannot find them), a divergence, a gap and a commit without
a quorum. It reported every one.

## Results

Eight cores of one host, which other jobs overloaded (load average up to 67).

| Commit | Fault runs | Adversary runs | Committed orders | Violations |
|---|---|---|---|---|
| `e4415df` | 16, six faults each | 40 | 1,214,569 | 0 |
| `4c378f1` | 16, three faults each | 40 | 427,977 | 0 |

Two findings, neither of which loses or reorders an order:

- **Refusal can take more than 100 ms.** With two replicas killed, orders were still accepted after
  312, 338 and 365 ms in 3 of the first 16 runs, and after 232 ms in a trial run, all on network links.
  The second campaign saw up to 438 ms.
  The probable cause, not isolated, is the grace period that scales with commit latency up to 500 ms.
- **Peers do not refuse a replaced replica that resumes.** In one run, the old process took part in
  view requests, the view number went from 37 to 67, and the replacement stayed excluded for all 7 s
  observed. The other two committed every order.

Not checked: latency, full load, partitions, real power loss, `recover`, and the attribution counters.

## Tests changed after failures

| Change | As strict? |
|---|---|
| The frozen-replica test uses a new address, over the network only | No. The original setup was unrealistic, but the new one drops shared memory, freezes an idle replica, and restarts the peers, which discards the old links. Neither version asserts that the old process is refused: both kill it before the last wait for a full view, and so miss the second finding |
| Sanitizer runs use 300 orders per second | No, for those runs: the same assertions see a twentieth of the streamed load, so fewer interleavings and buffer wraps. The release run is unchanged. The failure showed that a saturated cluster readmits no replica, which was not fixed |
| `get_replica_status` retries | Yes for the values, which are asserted as before, and a dead replica still fails after 60 s. It no longer notices a missed query; `test_status_has_the_documented_fields` still requires an answer at once |
| The bench smoke test has a 30 s grace period | Yes for verification and for committing every order. No for availability: a stall beyond 80 ms failed it and now passes, in the release run too. Limiting the setting to sanitizer builds would restore that |

## Changes that followed

A replica now reads its register twice a second and exits when two memory nodes show a higher epoch.
The frozen-replica test asserts that exit instead of killing the old process. The bench smoke test's
long grace period applies only to sanitizer builds.

The same campaign on `ab81429`, after the last code change, had 16 fault runs and 40 adversary runs,
550,224 committed orders and no violation.

## Second audit, for version 0.2.0

Another model that wrote none of the replicas' code moved the campaign into the repository
(`make campaign`, see `docs/internals/testing.md`) and reviewed the changes since `728b1d5`.

The campaign now uses the cluster tests' harness and checker instead of copies. The checker still shares
no code with the product. It lost the comparison of acknowledgment and send times, and gained streams
that begin at any index, which retention needs. A loss, a duplicate, a reordering and a forgery, planted
in every stream of one real record alike, were each reported; `test_checker.py` does the same on small logs.

A cluster gets 12 faults and two or three adversary behaviors, under three firms' streams of up to 1,000
orders per second each, plus bursts of 4 KiB orders. The host was overloaded for the first three rows
(load average up to 160).

| Commit | Seed | Clusters | Committed orders | Violations or timeouts |
|---|---|---|---|---|
| `ebe4749` | 1 | 16, at 400 orders per second | 1,261,328 | 0 |
| `da5fcca` | 2 | 13; a time limit on the whole run ended the other 3 | not printed | 0 |
| `e678963` | 3 | the 8 on network links | 966,388 | 0 |
| after `e678963` | 4 | 4 with retention, under ASan, at 150 orders per second | 111,532 | 0 |
| `a33e178` | 5 | 16 | 1,834,342 | 0 |
| `a33e178` | 6 | 16, by `make campaign` on 32 cores in 2 minutes | 1,594,896 | 0 |

Not checked: latency, full load, partitions, unsynced disk writes, `recover`, engines, the gateway, the
attribution counters, and whether each adversary behavior found an occasion to act (`test_adversary.py`
requires that).

### Review

It covered the depth rule of catch-up, checkpoint installation and trimming, commands and keys,
disconnects, view-change signatures, admission, the ring's streaming stores, the response ring and
bundles. It found no way to lose, repeat or reorder an acknowledged order with one faulty replica.

| Finding | State |
|---|---|
| Pending entries outlived a revocation or a new key. An open and its orders, written to two replicas, committed at the next view change, however late. Orders written ahead under an old key committed in the next owner's session | Fixed, with two scenarios that fail without the fix. The replicas void them, and drop them when the view ends. Dropping them at once would make a follower accuse a leader that had proposed them. A lying leader could still use them within its view, which [now ends](view-changes.md) after a second |
| `replace-node` took the retired key's last valid checkpoint from the higher of two replicas' claims, so a liar could remove the bound | Fixed and tested; see [protocol-review.md](protocol-review.md) |
| A stolen former replica key and one liar can sign a false old checkpoint | By design; now among the limits in `docs/guarantees.md` |
| The depth rule assumes that past votes obeyed today's limit. Lowering `checkpoint_interval_bytes` while a deep certified position is uncommitted breaks that | Fixed: no setting changes the limit; see [protocol-review.md](protocol-review.md) |

No fault test of `728b1d5` lost a limit, a workload or a seed. The frozen-replica test now runs under load
on both transports, and the slow-member scenario has a deadline. One new engine test was taken out of the
sanitizer runs for being slow.

## Third audit: engines and separate machines

A third model, which wrote none of the product, listed the promises of every page (`docs/guarantees.md`),
added engines to the campaign, and repeated it on separate machines.

### Recording what an engine receives

| Option | Why not, or why |
|---|---|
| Compare the example engines' digests | They can agree and all be wrong, and they ignore the campaign's random payloads |
| Print every entry from an engine | As large as the log, and silent about what a snapshot restored |
| Print a hash chain over every field, and recompute it in Python | Chosen: 24 bytes per entry, and a wrong snapshot shows in the next line |

### Method on separate machines

Three replica hosts (4 vCPUs), three memory-node hosts (2) and one client (4), behind a tunnel with an MTU
of 1500 and a round trip of about 3 ms. Four clusters shared them: both pair paths in both durability
modes, two of them with retention, all with 16 MiB buffers. Each had an engine per replica, and three firms
sending 600, 250 and 100 orders per second. The client recorded each correct replica, a quorum and each
firm's output. `check_record.py --plant` checked the files. The scripts that drove the hosts are specific
to them, and are not in the repository.

| Phase | Faults |
|---|---|
| Hosts and network | Mostly on the leader: cut off in both directions, in each one, from one peer or from the client; paused; power loss, also silent and under 2% loss; killed, wiped and rolled back with its engine. A split with the client on both sides. Memory nodes lose power or are wiped while a replica is down. Five outages without a quorum |
| Liar | Each behavior on two clusters, which differ in pair path, durability and the liar's role. The liar's host is wiped after each. About every 10 s, a partition or a memory node's power loss |
| Total power loss | Five, with unsynced writes dropped: two in pair views whose next pair differs, one on slow disks, one during start-up. The memory clusters are recovered with `--export` and `--import` |

After each fault of the first phase, every firm had to commit within 15 s or, in an outage, nothing might commit.

### Results

The checker found no violation in any record that it was given, and found every planted one: a loss, a
duplicate, a reordering and a forgery, in the log and in a firm's output.

| Commit | Run | Committed orders | Other failures |
|---|---|---|---|
| `c97c02f` | Machines, all three phases | 2,275,820 | Three behaviors left no count; see the findings |
| `c97c02f` | `make campaign`'s tests, seed 11, at 400 orders per second | 1,332,110 | None |
| about `68b96e2` | Machines, two memory clusters under `bench` at 20,000 orders per second each. The leader loses power, is cut off, is paused, and is replaced by an empty machine | 6,003,250, verified by `bench` | None. No refusal, and the longest gap was 232 ms |
| `c6f38c9` | Machines, the liar phase with each behavior on the other two clusters | 1,577,936 | None |
| `e49f7ca` | Machines, the first phase | Not checked | **Both memory clusters stopped**, as described below. One replica was readmitted late |
| `a563d12` | Machines, all three phases; total power loss on the disk clusters only | 2,020,760 | None |
| `a563d12` | `make campaign`'s tests, seed 7, two jobs on six cores, 12 minutes | 1,735,371 | None |

Not checked: the full rate, the gateway, a lying engine, and `recover` on separate machines after `c97c02f`.
In the first phase on `a563d12`, the step that runs `verify` on each host did not run; the logs were read with `tail`.

### A miscompiled memory node

On `e49f7ca`, two memory nodes had lost their state and rejoined, one after the other. After a later
`kill -9` of all six processes both were blank, so the cluster refused orders and advised `recover`. The
first guess was the recent change to the memory node's syncs. But the saved records had an owner of all
zeros, and the source that sets it had not changed. In the disassembly of `StateStore::save_state`, GCC 12
stored the owner into a temporary record after copying that record. The object file's own machine code,
which the unit tests link, was right; only the link-time code was wrong.

| Option | Why not, or why |
|---|---|
| Rewrite that line | Leaves every similar copy exposed |
| No link-time optimization | Also safe, but gives up inlining across files |
| `-fno-strict-aliasing` with it | Chosen: the stores are in order again. Its effect on latency was not measured here |

That the flag cures it points to type-based alias analysis; it was not reduced to a small case or matched to a known
compiler bug. No cluster test restarted two rejoined memory nodes, and one such node simply rejoins again.
`test_rejoined_memory_nodes_keep_their_state` fails on the old program.

### Other findings

None loses, repeats, reorders or forges an order.

| Finding | State |
|---|---|
| No replica counted `reuse-signatures` on the machines. The behavior forged view 9 until it had seen a seal, and later views ignore that. Its cluster test therefore passed only after a spurious view change | Fixed in the adversary |
| No test took a log index or a batch number past 2^32 | `test_large_counters.py`, which passed at once |
| No test showed that commits are unsigned, or the procedure for a lost operator key | Added; both passed at once |
| In an outage that began with back pressure, `submit` held a firm's lines instead of refusing them | By design, up to `--timeout`; the client page omitted it |
| Once, after four partitions in a row, a replica that had caught up was readmitted after 16 s on one cluster and 23 s on another, although probation is at most 10 s. The other two committed meanwhile. The same step took 6 s in the other two runs | Shortened for its probable cause; see [view-changes.md](view-changes.md) |
| With a liar that forges ring records, and its two peers cut off from each other, views changed about 100 times per second until the partition ended | Fixed later; see [view-changes.md](view-changes.md) |
| One of two runs of `false-timestamps` left no `invalid` count | Not a fault: a timestamp that is ahead counts as a suspicion, since either clock may be wrong |

Two tests had changed since the second audit. `33c5851` only adds one. `c97c02f` keeps every assertion and
adds two, but the new engine now restores before its replica starts. That forces the fetch which the test
is about; `test_every_host_is_replaced_while_the_same_firms_trade` still covers the other order.

`658a168` leaves the simulator as strict. It calls a gap between the disk and the buffer damage, as
`check_log_length` does in the real start-up, and a core that commits past a gap still fails in `commit_batch`.

`make campaign SEED=9` on `0bfc06c`, after the last fix, committed 1,745,500 orders without a violation.

## Fourth audit: the same campaigns after the third round of changes

Another model repeated the third audit's method on `8a9c109`, with a new and shorter plan of host and network
faults. It wrote none of the consensus code, but did write three small fixes in the client, the gateway and
`read_whole_file`; see [cluster-tests.md](cluster-tests.md). The checker found no violation, and `--plant` reported
no missed one.

| Run | Faults | Committed orders |
|---|---|---|
| Machines, hosts and network | Five partitions, a pause, the power loss of a replica and a memory node, a wiped memory node, three outages without a quorum, and six kills, pauses, wipes and rollbacks per cluster | 365,756 |
| Machines, liar | All 43 behaviors, each on two clusters, during 16 partitions and 4 power losses of memory nodes | 1,090,984 |
| Machines, total power loss | Four, one of them during start-up. The memory clusters were recovered with `--export` and `--import`, and lost no acknowledged order | 55,484 |
| `make campaign`'s tests, two seeds, two jobs on 8 cores | | 2,750,477 |

Nothing committed during an outage, `verify` passed on every host after each phase, and no correct replica was
accused. The cluster whose liar was replica 2 refused orders for about 3 s whenever the other two were cut off from each
other, which is two faults.

Not checked: the full rate, the gateway, a lying engine, packet loss and slow disks between machines. The suite's
repetition found one open bug in readmission on a slow disk, which [cluster-tests.md](cluster-tests.md) describes.

## Fifth audit: every firm, at the full rate

Another model that wrote none of the product did this one. The earlier campaigns sent 1,000 orders per second from four firms and
allowed any number of refusals, so they could not find a starved firm, a refusal or a stall.

### The promises

`docs/guarantees.md` lists those on safety, each with its tests. These are the ones on availability and latency, from the
requirements and from `guarantees.md`, `liveness.md`, `client.md` and `gateway.md`:

| Promise | Checked under load by |
|---|---|
| One replica that crashes, stalls, lies, loses its disk or has a wrong clock causes no refusal | Each firm's record |
| It stops commits for about one failure timeout, or three with a liar; an overloaded replica waits 1 s | Each order's latency: the limit is 1 s, and the maximum is printed |
| No liar censors a firm or keeps it slow, and signing adds about 0.2 ms | The same limit for each firm; the slowest firm's median is printed |
| A crashing client, gateway or engine harms no other firm | Each firm's record |
| A gateway user stays connected through one fault, and gets each answer once, in order, across logins | The user's record |
| With two replicas down nothing commits, orders are refused, and service resumes with no operator | Marked intervals of the record |
| The fast path returns after a fault | A full view within 60 s |
| The median commit is under 20 us at 1.5M orders/s | Printed only: engines and recording share the cores |
| Refusals start after 80 ms; faulty firms cost others under 1%; 2,000 sessions; 3M orders/s | Not here. `bench/` measures them |
| Memory and latency do not grow over a day | The soak, for as long as it runs |

### Recording 1.5 million orders per second

| Option | Why not, or why |
|---|---|
| `slotlog bench --client-per-firm` beside the slow recorded firms | It keeps one hash per session and a total of refusals, so it cannot say when a firm was refused, and a killed generator reports nothing |
| `submit` and `tail --json`, as before | The Python harness handles a few thousand lines per second |
| Fixed-size records in a shared mapping, checked with NumPy | Chosen. The record survives SIGKILL, and 14 million orders are checked in about 7 s |

Two wrong guesses cost time. Reading the records with `numpy.fromfile` took 29 of the checker's 36 s, because fresh memory is slow
on this virtual machine; they are mapped instead. And without retention a wiped replica was not back within 17 s at the full
rate, probably for the same reason, as the logs grew by 0.8 GB per second in a tmpfs. In another run it took 7 s.

### Review of early acknowledgments and retraction

The review, before they were merged, found no fork or loss with one liar.

| Finding | State |
|---|---|
| A client kept a replica's highest `CommittedThrough` across reconnections. A liar could plant a future view, so that its correct successor's prepared acknowledgments were ignored, or counted as committed | Fixed: a new link forgets it |
| A session's window started at its voted orders. On the leader those advance with each block, so a faulty firm could queue 16 MiB per session ahead of the others | Fixed: it starts at the prepared orders |

### Tests changed after failures

| Change | As strict? |
|---|---|
| The memory node's fuzzer accepts a query to the other nodes | No. It accepted any number of queries after any request. It now expects exactly one per node, only after a raise that reaches its bound, and fails if every raise queries |
| `move_leadership` hands over instead of pausing the leader | Yes: the command succeeds only on a status with that leader in a full view. The helper now also reads the status itself |
| `AvailabilityTest` expects refusals after 1 s of silence, not after 80 ms | It tests a changed promise, with exact times as before and more cases. No test requires a refusal within 80 ms of mere silence any more |
| `Restart.ClientsRefuseOrdersWhileTwoReplicasAreDown` gives the first client its closed links | No. That client keeps the old bound but has more evidence, and a client without closed links gets 1.5 grace periods instead of one. `docs/client.md` allows that: outage reports count after half a period |

### Results

Machines are virtual, with 8 vCPUs unless stated. The record of each campaign had its nine planted violations found.

| Commit | Run | Result |
|---|---|---|
| `63161a8` | Four clusters on separate machines, both durabilities and pair paths, 50,000 orders/s: five partitions, a clock step, a power loss and an outage | 93 million orders, no violation; the longest wait outside the outage was 0.48 s |
| `3f56b59` | The same clusters: six process faults each, and all 62 behaviors in both roles | 141 million orders, no violation and no refusal; the longest wait was 0.61 s |
| `1bba4ec` | The campaign under load at 81,800 orders/s on one machine | All 86 cases pass |
| `1bba4ec` | `ctest` and the cluster tests, in ten shards on machines of two cores | All pass |
| `63161a8` | `make test`'s targets in a fresh Debian 12 root, with its package cache for npm | All pass |
| `63161a8` | About 850,000 simulator seeds | 47 fail, three of them by a permanent stall |
| `1bba4ec` | One million seeds | 18 fail, none by a stall |
| `1bba4ec` | The clusters on separate machines again: six process faults, and 62 behaviors in both roles | 162 million orders, no violation and no refusal; the longest wait was 0.58 s |
| `1bba4ec` | The campaign under load at 1.5M orders/s, on 32 vCPUs | 84 of 86 cases pass, and two exceed the latency limit. Eight of them, with disk durability, were run by the code's author |
| `1bba4ec` | The 45 cluster tests over soft-RoCE, by the code's author | All pass. One of 13 guests hung in its kernel's boot, so a guest now boots again after 180 s |
| `b65b191` | A soak of 50 minutes at 100,000 orders/s, with 133 faults | Passes |
| `3f56b59` | A soak of 28 minutes, with 127 faults | Fails its memory check alone: one engine grew 1.27 times, where the limit is 1.25, and was flat in the second half |

The clusters on separate machines had 20 firms with a pass of 2 ms, and a limit of 3 s per order. With 100 firms and no pacing, the
client machine's tunnel was saturated: orders waited for up to 100 s and some were refused. On the 32-vCPU machine, some cases at
1.5M orders/s exceeded the limit of 1 s: two while sanitizer tests took eight of the cores, and on `1bba4ec` `kill_replica`, whose
median was 0.8 ms already before the fault, and `ignore-unsigned-orders`. In the first three only the busiest firm waited. A session has 256 orders
outstanding, so that firm's 215,000 orders/s need a commit within 1.2 ms.

| Finding | State |
|---|---|
| With a censoring liar and a disk so slow that the failure timeout is at its cap, the correct pair never formed: its view change took more than the trial timeout, a third of the cap, and the liar's pairs reset the backoff | Fixed: the trial timeout is a third of the uncapped value |
| One direct firm, alone in its lane, caused a view change by withholding one order from a follower. The delay monitor kept charging a member for the retracted order | Fixed: a retraction ends that charge |
| A liar that targets one busy firm delays it by 0.2 to 0.5 s before the firm signs or the liar is replaced | Open, and stated in `docs/guarantees.md`. The guess is that its samples fall just when a resend commits, and so count as flowing. Extending such samples helped a firm of 54,000 orders/s but not the busiest, in one run on a disturbed machine, and was dropped |
| In ten seeds, faulty firms cause a view change; in eight of them there are three. The two with one firm stall the view for about 1 ms in a later attempt | Open. Seeds 97695 and 372420 |
| In seven seeds an order exceeds the simulator's latency bound, by up to 2.3 times | Open. Seeds 406385 and 896683 |
| In seed 466112 a vote that waited for a sync left after its batch had been discarded for a higher view's commit, but before that view's seal was synced | Open. The vote was stored when it was cast, and the simulator allows the same for a repeated vote, so its check seems too strict |
