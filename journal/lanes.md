# Lanes

## Problem

In `587a8ef` one thread per replica spent about 200 ns on every order, after ingress threads had
read and hashed it. The rate stopped at 4 to 6M orders/s, by host, and above it every firm waited.

## Design

A lane owns a set of firms from ring to acknowledgment. The ordering thread agrees on cuts of the
lanes' blocks. [The protocol](../docs/internals/protocol.md) has the rules; these were the choices.

### Where a block is stored

| Option | Why not |
|---|---|
| The ordering thread reserves space after the cut, and the lanes copy into it | Two more hops before the vote |
| A merging thread copies blocks into one entry | The vote would wait for a third thread, or promise what is not stored |
| Lanes write into one shared ring | A contended cursor per block, and holes after a rollback |
| **A region per lane, and a cut entry that refers to blocks** | Chosen. Readers and the writer merge, off the commit path |

A segment holds merged batches with their block boundaries, so catch-up, `verify` and subscribers
see one kind of record. A record without blocks is a format 1 batch.

### Which lane a session has

`firm % lane_count` is the only rule that was built. A lane recorded in the log at the open was not
measured. It would need a firm's limits, revocation and halt to span lanes, and the leader knows a
session's load no better at its open than the formula does. The cost of the fixed rule is large on
the standard workload, whose busiest firm has a seventh of all orders:

| Lanes | 1 | 2 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| The busiest lane's share | 100% | 55% | 34% | 27% | 23% |

A prototype that reached 17M orders/s with six lanes had assigned firms by their known weights.

### The cut carries the blocks' digests

The non-member of a pair view can then compute a position before its lanes have the orders, and a
member compares digests per block instead of per order. A block of one order has that order's
digest, which saves a hash at low load.

### Deleted

The fair-share controller and its pacer, sliced hashing of large orders, the
shared acknowledgment ring, and the request queues. A lane reads a bounded share of each link in
turn, and nothing else paces a firm.

## Measurements

All on 32 vCPUs, three runs each; [a later entry](batches-and-network-figures.md#figures-that-these-replace) has the final figures.

**The first version gained nothing.** `7fe7724` had a p50 of 15.0 us against 15.3, and committed
4.1M/s against 3.9 when offered 6M/s. One lane saturated at 1.45M/s of the standard mix. The lane
does the work of an ingress thread and of the old ordering thread, about 600 ns, and the busiest of
four has a third of the load. The number of hops is still eight.

A saturated lane's profile is flat:

| Part | Share |
|---|---|
| SHA-256 of orders and blocks | 29% |
| Sweeping and reading rings | 24% |
| Holding, echoing, storing and removing orders | 17% |
| Acknowledgments | 7% |

Variants of one build, p50 in us at 1.5M/s:

| Variant | Runs | Kept |
|---|---|---|
| None | 18.0, 18.0, 17.5 | |
| Node input interrupts a sweep, groups of 32 links | 18.8, 18.3, 15.6 | Yes |
| The same, and peers are read before firms | 16.8, 17.5, 14.8 | Yes |
| The same, and eight more lines prefetched on peer links | 18.0, 19.1, 15.3 | Only on busy firm links |
| Cuts 1.5 us apart | 19.6, 18.8, 13.4 | |
| Cuts 3 us apart | 16.2, 15.0, 13.0 | Yes |
| At most three uncommitted cuts | 16.3, 16.1, 13.0 | No: it would cap the rate on a long round trip |
| Blocks and echoes 2 us apart | 17.8, 16.2, 15.3 | Yes, growing to 8 us with the commit latency |
| No prefetch of queue cells | 18.3, 21.4, 17.5 | |
| No swapping of cores | 20.6, 20.9, 15.0 | |
| Six lanes | 22.1, 19.3, 13.5 | No: 21 spinning threads leave the writers no core |

**Signing made a busy firm slower.** At 4.5M/s the busiest firm's orders waited in its rings for
longer than the delay threshold, and runs took up to 2.7 s instead of 1.2. Its rate of 240,000/s
matched that of a session that signs every order. A session that keeps committing is no longer told
that it is delayed; a scenario shows the cause, and the one calm run since took 1.2 s.

**4 KB orders got slower,** 1.3 GB/s against 1.8. The cause is not profiled. A lane now hashes and
copies every payload of its firms, and the writer copies it once more to merge blocks.

**A host that steals cycles hurts more than before.** A follower's lane that stalls between its echo
and its block holds up every later cut, and the liveness policy then changes views over ten times
per second.

## Second round: where the rest is

The host was slower now: 330 ns for a cache line between vCPUs, 44 ns per SHA-256 block, and a p50 of 15 to 23 us
for one binary within minutes. The prototype that had shown 8.3 us for lanes took 12.7 us here, and 12.1 us with
no global order at all. So even it misses half of `587a8ef`, which took 22.7 us.

Time stamps on one order in 16, in us after `submit`, for the middle half of the orders:

| Load | First, third read | Echoes read | Block | Cut | Last vote | Last prepare | Second commit | Second acknowledgment | Outcome |
|---|---|---|---|---|---|---|---|---|---|
| 0.1M/s | 1.9, 3.0 | 4.2 | 4.5 | 6.1 | 7.8 | 9.3 | 10.2 | 10.8 | 12.1 |
| 1.5M/s | 2.1, 4.6 | 7.5 | 9.7 | 12.9 | 15.8 | 18.2 | 19.8 | 21.2 | 23.0 |

An idle hop is 0.5 us in transit and 0.3 to 0.9 us of work, in pieces of 0.1 to 0.4 us. Under load every hop
doubles, and none stands out.

### Scheduling changes nothing

The guess was that the three spacings, each a quarter of the commit latency, cost 5 us. A temporary build switched
variants every 8 ms of one run, which resolves about 2%. Each row is one run, and its first figure the baseline:

| Variants | p50 in us |
|---|---|
| No spacing of echoes / blocks / cuts / the first two / all; 1 us, 1 us and 1.5 us | 15.6: 15.0 / 15.2 / 16.1 / 14.8 / 15.4; 15.0 |
| Cached instead of streaming stores / a store fence at the flush / no yield / no upkeep in idle passes | 17.3: 16.5 / 17.5 / 17.5 / 17.8 |
| Cached stores on peer links / acknowledgment rings / order rings / all | 20.1: 19.6 / 20.9 / 20.6 / 20.4 |
| Poll three lines of every firm's ring / four of the eight busiest / groups of 64 links / of 16 | 20.4: 21.1 / 21.1 / 20.1 / 20.9 |
| Sweep all links in each pass / spin on the inputs alone in the core / in the lanes / send a cut before storing it | 21.6: 21.6 / 22.1 / 21.6 / 21.9 |
| Six of these together, at 1.5M/s and at 0.1M/s | 21.6: 23.4, and 13.2: 12.9 |

None was worth keeping then. Waiting only moves from one hop to the next; the number of hops and of records decides.

### Balanced lanes gain less than their shares suggest

Before recording lanes in the log, the generator renumbered its firms so that each of four lanes had a quarter of
the load. No rule can do better than that.

| | `firm % 4` | Balanced by known weights |
|---|---|---|
| p50 at 1.5M/s, us | 19.8, 19.6 | 19.3, 19.3 |
| Committed when offered 8M/s | 4.4M/s | 5.1M/s |

The shares promise 1.35 times the rate, but the generator's ten threads saturate next. A lane that the client chooses at
the open would let a connection talk to one lane. With shared connections on shared memory, one per thread and lane took
18.3 us and one per thread 16.5 us, against 20.4 us with each firm's own rings; the rate was 5.0 and 5.1M/s against 4.4.
Neither gain pays for limits, revocations and pending orders that span lanes, so the fixed rule stays.

### Hashing

In ns per message. OpenSSL stays: orders are short, and seldom come in sixteens.

| Bytes | OpenSSL | Its blocks alone | Nettle | libgcrypt | libipsec-mb, 2 at once | 16 at once, AVX-512 |
|---|---|---|---|---|---|---|
| 86 | 155 | 91 | 171 | 141 | 128-151 | 171 |
| 4,118 | 2,980 | 2,955 | 3,363 | 2,943 | 2,119 | 1,402 |

### Kept

| Change | By itself |
|---|---|
| A session's second and later orders of one client pass, and consecutive acknowledgments to it, share a ring record on shared memory too | One client thread: 1.8 to 3.0M/s with 4 firms, and 1.3 to 1.6M/s with 600. p50 at 4M/s: 52 to 43 us. Nothing at 1.5M/s |
| A lane sweeps all links at once and then reads those with input, instead of one group of 32 per pass with a look at its peers between groups | It matters where a lane has 300 links or more. On 16 cores, 23.9 and 22.1 to 18.3 and 20.1 us, where `587a8ef` took 17. Switched within a run, whole sweeps gained 6% there, 16% on 8 cores and 6% at 3.5M/s |
| Each link's sleep word is in one of 64 lines of its page. They had all shared a cache set, and a thread writes all of them to sleep and to wake | On 2 cores at 20,000/s, the writes fell from 16% to 5% of a replica's time. With the row above, the p50 fell from 4-6 ms to 0.5-1.2 ms, where `587a8ef` has 0.7-2.6. Starting each ring at another offset gained nothing |
| Cached stores on the links between replicas | Switched within runs: 12.2 to 11.3 us, and 21.4 to 20.6 us at 4M/s, with [direct firms](message-delays.md). Before those it gained 0 to 2% |
| No separate floor of 3 us between cuts | Nothing: 12.2 and 12.2 us, and 21.4 to 20.4 us at 4M/s |
| The writer merges blocks straight into its staging buffer | One copy of every payload less |

The writer limits 4 KB orders: two thirds of its time on tmpfs is the kernel's allocation and copy. Part of the loss
against `587a8ef` in a 0.4 s run is no rate at all: its one buffer absorbed 512 MiB, and the busiest lane's region is full
after 280 MiB of orders.

Lanes do not ping each other. A lane link that carries nothing delays most of that lane's firms, which the
[delay score](../docs/internals/liveness.md#replacing-a-member) times.
