# The network link

The target is a median commit of 50 us at 1.5M orders/s over loopback. **It is missed.** All figures are
from 32-vCPU AMD EPYC virtual machines; "busy" means a load average of 10 to 60 from other work.

## The floor

A bare ping-pong of 150 B, without encryption, on a busy machine:

| | One way | In `send` | In `recv` |
|---|---|---|---|
| TCP, epoll | 10.1-10.2 us | 8.7-9.1 | 1.9 |
| TCP, spinning on `recv` | 8.9-9.1 | 8.3-8.4 | 4.1-4.2 |
| UDP, epoll | 7.3-7.8 | 6.5-6.6 | 1.1 |
| UDP, spinning on `recv` | 5.9-6.1 | 5.7-6.0 | 1.5 |

A commit is six hops, so TCP cannot reach 50 us at all. UDP leaves 14 us for everything else, but under
load a message also waits for half of the previous `send`: 6 x (6 + 3) = 54 us. Our hop is about 10 us
(UDP with epoll 7.5; AES-GCM, ring and bookkeeping 2.5), plus that wait, plus hand-offs between threads.
Going lower needs fewer hops or kernel bypass.

The sections up to "Flooding" describe the first design, and "The second design" what replaced it.
[network-path.md](network-path.md) has the later design with lanes, which has no pacing and no receiver threads.

## Who makes the system calls, and TCP against datagrams

`slotlog bench --transport network --size 64 --rate 100000 --duration 2`, quiet machine, journal on
tmpfs, three alternating runs, all verified. The commit path had not been optimized yet.

| Path | Sender | p50 (us) | p99 (us) |
|---|---|---|---|
| TCP | Caller | 301, 257, 230 | 578, 553, 432 |
| TCP | Thread | 537, 473, 428 | 1384, 1036, 2376 |
| Datagrams | Caller | 220, 183, 177 | 408, 692, 428 |
| Datagrams | Thread | **171, 115, 124** | 856, 322, 461 |

Datagrams alone gain about 27%, and the sender thread a further 30%. At an offered 1.5M/s every variant saturated
at 0.74-1.02M/s. One link carries 4M records/s, and the rate rose with generator threads (0.44-0.49M/s
with one, 0.68-0.89M/s with two), so the client is the first suspect. It has not been profiled.

**Wrong guess:** a sender thread would help TCP most, since its `send` is the slowest. It doubled the
latency. The likely cause is the socket lock: the thread holds it for the whole call, and the polling thread's
`recv` on that socket then sleeps. UDP has no such lock. The TCP variant was removed. A ping-pong benchmark shows
none of this, because it never sends and receives at once.

Whole I/O threads (receive and encrypt too) were not built: one OpenSSL session cannot be used from two
threads, and one thread for both directions makes every receive wait behind a send.

## Datagrams beside TLS, not instead of it

A complete datagram transport needs retransmission, congestion control and segmentation offload to match
TCP in bulk. Slots are addressed by position and are idempotent, so the TLS stream can do all of that: a
datagram is an early copy, and whatever is unacknowledged is simply sent over the stream.

`bench/link/compare_under_loss.sh`, MTU 1500, 10,000 orders/s of the standard mix, ten cores of a busy machine:

| Loss | TCP p50 / p99 (us) | Datagrams p50 / p99 (us) |
|---|---|---|
| 0 | 1253 / 6259 | 494 / 1548 |
| 1% | 412 / 24248, 494 / 16187 | 498 / 2040, 440 / 1581 |
| 1%, Reno in place of BBR | 461 / 14877, 2441 / 15532 | 643 / 3129, 3686 / 11731 |
| 1%, 20,000 orders/s, all cores overloaded | 26083 / 98042 | 19268 / 141558 |

A lost last segment costs TCP a retransmission timeout (lowered from 200 ms to 20 ms where the kernel allows
it), and the datagram path 1 ms. Datagrams are the default. Their timers are constants that suit one rack; on
a path slower than 500 us, or with stalled threads, the link is plain TCP. Reno showed no gain.

## Overrun over a stream

Dropping the newest records when the socket is full would be invisible to the reader. Instead the sender
skips to the oldest slot that it still has, so the receiver's ring ends up equal to its own and the
ordinary reader counts the overrun. That exposed two stalls, seen as a rare timeout of one test:

- A skip can put a word of a much later lap behind an intact head, which shared memory never does. The reader
  watched that word, which no longer changed. It now watches the head for any later lap.
- The receiver held input back while the reader "had data", but a resynchronizing reader always says so while
  it waits for exactly that input.

## Flooding

Bounding bytes per pass is not enough: a buffer of tiny TLS records or key updates costs milliseconds (estimated).
A segment must now be exactly one TLS record, and each call has a budget that charges per record.

## The second design

The first had a p50 of 177 us at 0.1M orders/s, and 1.5M/s overloaded it. The second has 78 us and
391 us, and sustains 1.5M/s but not 2M/s. `docs/internals/links.md` has the budget. Timestamps at each flush, send
and receive found every cause below; profiles of spinning threads found none.

| Change | Measured alone |
|---|---|
| Read busy sockets directly, outside the epoll set | Bare ping-pong, one way: 7.5-8.2 us with epoll and `recvmmsg`, 6.1-6.5 with `poll`, 5.8-6.1 spinning on `recvmmsg`, 4.9-5.5 spinning on `recv` |
| AES-GCM from libipsec-mb | Sealing 150 B: 58 ns against OpenSSL's 515; 8 KB: 0.85 us against 4.4 |
| The sender thread encrypts straight from the ring; segmentation offload | Not measured alone. With the two above and a sender for each link: 224 to 94 us at 0.1M/s, on a busy machine |
| Sender threads | At 0.1M/s: none 151 us against 94; only between replicas 108 against 90 |
| Pacing by the receiver's polling interval | One client thread at 1M/s: 14 ms (overload) without, 157 us with. At 0.5M/s it cost 7 us, so intervals under 6 us are now exempt |
| 512 submissions per generator pass, not 64 | At 3M/s offered, in a fast period of the host: 2.4M/s to 3.0M/s |
| Up to 32 orders or acknowledgments per record | Not measured alone. A 64 B order takes about 120 B instead of 192 |

Each of these is a single run, and the host's speed varies by 1.75 times.

**Why one connection overloaded.** Three causes, none of them the link's bandwidth. Per-pass limits of 8
to 64 items were sized for passes of 1 us, and a network pass takes 10 to 40. A thread that read less
than had arrived let acknowledgments time out, so the link fell back to TLS and its passes grew longer.
And receiving cost a fixed share of a thread, not a fixed time per pass: two peers that send every 6 us
take half of it however far behind it is. **Wrong guess:** that faster senders only help.

**No gain:** sender threads for acknowledgments (94 against 90 us); calling `epoll` only every 20 us (79-81
against 80-88); separate sockets for each direction. Not tried: io_uring, which would run the same 4 us of
kernel code on some thread, and receiver threads, for which 32 cores leave no room.

**What remains.** The client spends about 1.2 us per order, so 1.5M/s needs four threads, each with six
sends per pass. Beyond 1.5M/s the ordering thread saturates. Throughput then falls to 1.3M/s, because deep
queues miss the cache and clients resend with signatures; without resends, one busy machine gave 2.3M/s
against 1.6M/s. With a connection per firm nearly every order costs three TCP sends, so 100,000/s is
the highest rate measured that stays under a millisecond.

### Long paths

With a repair timeout of 1 ms plus twice the smoothed round trip, datagrams ran at 2 ms and 20 ms
([figures](earlier-figures.md#datagrams-on-long-paths)). They were no faster, and at 20 ms with loss slower. The likely reason:
a loss is reported after one round trip either way, and the repair then repeats the whole window over a TCP
connection whose congestion window has shrunk. The code is in `experiments/long_path_datagrams`.

## Overload, and the third design

Offered 4M orders/s of 64 B, the second design committed 1.3-1.5M/s. Counters per thread (direct and
delegated sends, TLS bytes, repair timeouts, pass lengths) found the causes. Each machine ran one series;
machines differed by up to a factor of two, so figures compare only within a row. Single runs unless a row
lists several.

| Change | Evidence | Measured alone |
|---|---|---|
| The client's backlog limit | With deep queues, `add_order` and `commit_position` miss the cache, and the ordering pass grows to 120-300 us | 1.40 and 1.74M/s without, both with a view change; 2.75 and 2.10M/s with, and none |
| A backlog waits for the datagram window; longer timeouts under load | The ordering threads sent 263 MB over TLS in a run, and then 52 MB | 1.35 to 1.61M/s |
| Helper threads ignore a single stall | They woke on a busy core, gave up, and slept for 100 ms: 14-74% of an ordering thread's sends were direct, and then under 1% | p50 at 1.5M/s: 289 us to 208 and 232. A 2 ms backoff instead: 317 |
| A receiver thread | The ordering pass at 1.5M/s fell from 13 to 8-10 us | p50 unchanged: 208-232 against 220-226 us. In overload, 1.63 to 2.18M/s without the backlog limit, but 2.56 against 2.10-2.75 with it |
| One pool of pending orders, sessions on few pages, one bundle for three links, a tournament tree in the generator | Loads of per-session memory stalled in every function | Not separated. The pool cut `send_entry` from 10% to 1.6% of a saturated client thread. One thread went from 0.78M/s to 1.06-1.19M/s, on different machines |
| Helper threads stop when `/proc/loadavg` shows no idle core | With 31-35 spinning threads on 32 cores, 2M/s was not sustained and views changed | No difference with at most 33 threads: p50 206-281 against 208-676 us. Kept as a guard for smaller machines, where it was not measured |

All together, in alternating runs: offered 4M/s, 1.73, 2.64 and 2.72M/s against 1.32, 1.37 and 1.51; p50 at
1.5M/s, 206, 268 and 281 us against 222, 313 and 651. Shared memory: p50 18, 19 and 24 us against 19, 20 and 22.

**Wrong guess:** that signed resends caused the collapse. With a 5 s resend timeout it was worse, 0.57
against 1.14M/s, apparently because some orders then waited for that timeout. With the backlog limit a run has
200-600 signed resends, and a run at 0.1M/s has 110-180, so the resend rules are unchanged.

The limit is a constant with two conditions, not a congestion window. A window that follows the delay
cannot tell a saturated leader from a slow disk, a long path or a member that admits only signed orders,
and would throttle those too. The constant never holds a client below 128,000 orders/s. It does nothing for
hundreds of separate clients.

**No gain:** non-temporal stores into the outbound ring; prefetching 8 KB of the inbound ring, the client's
next window entries, or the generator's histograms; a heap on huge pages; 64 instead of 256 requests per
queue and pass; `SCHED_IDLE` for helpers (more view changes); sender threads for acknowledgments.

**What remains.** Cores. Two client threads with six sender and two receiver threads gave 146 and 161 us
at 1.5M/s, but 518 and 831 us on a slower machine, where they were nearly saturated. Views still change in
most runs at 4M/s, which have more spinning threads than cores. A connection per firm is as slow as before.

## Frozen acceptors

A frozen process keeps its sockets, and its kernel answers keepalives. Options:

- Redial when the socket file or the name's address changes. Exact, but blind to address translation.
- Let a replacement's inbound connection cancel the links dialed to its predecessor. It does nothing for firms.
- Heartbeats, chosen. The dialer counts missed checks rather than time, so its own pause closes nothing.

The restored test found a second defect: the old process, on exit, removed its replacement's socket file.

## Descriptors that block in `close`

`SO_PASSRIGHTS` needs Linux 6.16 and must be on while rings are exchanged. Clearing `SO_LINGER` races with
the sender and misses nested sockets. A closer thread would block in turn, and a thread per descriptor is
unbounded. The kernel does not linger for an exiting thread, so a thread unshares the descriptor table and
exits as the last holder. A FUSE file blocks in every `close`, not only the last; see [its fix](bugs/bug-fuse-file-stalls-handshakes.md).
