# One fetcher for certified data

## The problem

Tables, snapshots, output, backfill and repair each had their own requests, timeouts and turns. Two were measurably wrong.

- The table's fetcher repeated its request every 100 ms, whether or not the response was in transit, and asked both peers. On 100 Mbit/s a replica
  received 3.4 GB for a table of 8 MiB, and never rejoined.
- A backfill had one request of 128 KiB in flight, and hashed and wrote on the same thread. It moved 130 MB/s, half of the log's own rate.

## Decisions

**Loss is proved, not timed.** Links keep the order, so the response to a later request or ping proves a loss. Any timeout would have to exceed the
longest queue, which is what the old one got wrong. The cost is go-back-N: the responses after a lost one are discarded. Selective repeat needs random access
by offset, and a log range has none, because only a cursor relates bytes to batches. Links lose records at a reset or an overrun, so in bursts.

One old test lost five of every seven messages in a fixed cycle. Under it every ping passes and every request that follows is lost, so nothing arrives. A fetcher that
repeats nothing in transit cannot pass that. The test now takes the links down for five of seven steps, and loses every eleventh message in between.

**One source at a time, with the bytes kept at a move.** Considered on paper:

| Option | Why not |
|---|---|
| Turns with a doubling timeout, from byte 0 (the old rule) | A segment takes 60 s on 50 Mbit/s, so the first 10, 20 and 40 s are wasted |
| A fixed minimum rate | A liar just above it stretches 4 GB from seconds to half an hour |
| Racing two sources | Duplicates on exactly the links that are slow |
| Striping | Needs a reorder buffer, and a liar spoils every object |

Mixed bytes hide who lied. So after a mismatch each largest set of sources without all contributors gets a turn, and only those turns have a timeout. The same rule
covers a repair's four combinations of own blocks and peers, which had been a counter modulo 4. Own segments became a source, which deleted the backfill's fallback states.

**The window follows the delay**, so that votes on the same link wait about 5 ms. In simulated time, 64 MB on 50 Mbit/s with a round trip of 80 ms, where 10.2 s is the limit:

| Rule | Time |
|---|---|
| Shrink at each late response | 54.7 s |
| Shrink only after a whole round trip of late ones, and in proportion | 48.7 s |
| Also limit a chunk to a quarter of the target delay | Under 12.1 s |

My guess was that bursts looked like a queue. The larger cause was that a chunk of a quarter of the window takes 5 ms on the wire by itself.

**Backwards verification lost.** Fetching a range from its end would verify each piece at once. But blocks hold their own offsets and are written forwards, so it needs
the whole segment in memory, or a second copy on the disk. A peer still names the range's start, and the chain at the end decides.

**The estimate of a catch-up's duration stays.** It decides whether one peer's offer justifies a gap in the log, and moves no data.

## Speed

A wiped replica of an idle cluster, on tmpfs, with 1.3 GB of the standard workload and a table of 35 MB. The host was a 32-vCPU Xeon with a load average of 45 to 80;
compilers were held off during the runs, and other tests were not. MB/s:

| Change | Transport | Table | Backfill |
|---|---|---|---|
| Chunks of 128 KiB | Shared memory | 1010, 769, 830 | 1360, 1009, 1228 |
| Chunks of 32 KiB (chosen) | Shared memory | 1005, 1038, 1050 | 1403, 1461, 1531 |
| Chunks of 128 KiB | Network | 999, 1070, 1066 | 819, 841, 877 |
| Chunks of 32 KiB (chosen) | Network | 1060, 529, 1053 | 889, 925, 928 |
| Chunks of 16 KiB, 8 per pass | Network | 551, 701, 588 | 788, 765, 768 |

Huge pages for the table and eight hashing threads instead of six were measured only while compilers ran too, on shared memory with chunks of 128 KiB. The first
affects only the table: 544, 561, 553 became 653, 553, 769. The second affects only the backfill, and gained nothing visible there: 615, 568, 553 became 586, 568, 633.
The window and the threads came in one change, and were not timed apart. By the profile below, one thread would hash and write 0.21 GB/s. The old 130 MB/s is from
another host.

CPU seconds per GB of a backfill, from `perf` while compilers ran too:

| Thread | Shared memory | Network |
|---|---|---|
| The source's log service: read, checksum, ring tags, encryption | 0.75 | 1.4 |
| The receiver's log service | 0.3 | 1.3 |
| Maintenance: framing and one copy | 0.2 | Not measured |
| Hashing and writing, on all threads together | 4.7 | Not measured |

So the network's backfill misses 1 GB/s at both ends of the link. Reading ahead on another thread would relieve only the source, and both peers share the receiver's
thread. A word of a ring carries 6 bytes in 8, which also costs a quarter of a slow link. Both belong to the link.

One flush per pass, instead of one per response, lost: flushes above 256 KiB take TLS instead of datagrams, and the source then needed 1.8 s per GB.

A table's digest is flat, and certificates of stored logs fix it, so one thread's SHA-256 bounds a table.

## A link that passes only pings

The repair's test drops five of every seven messages, so one request in six gets its response. The smallest window has four requests, and the second ping
was always the one that passed. It proved the loss, the window was sent again, and no byte ever arrived. A smaller window does not help, because the
request always directly follows the message that passed. So the message that passes must carry data: after two lost windows, one full chunk is outstanding
and is repeated with its sequence number. A second response shows that the link is only slow and ends that mode, and eight repetitions bound what a stalled link queues.

## Mistakes on the way

- A download began at the tick after an offer. Under a test whose base advanced in every tick, the table was always gone by then. It now begins with the offer.
- A source closes its cursor after 3 s without a request, and then answered "not here" in the middle of a range. A source that has delivered is now asked once more.
- Counting only failed ranges let a liar keep its turn with true ranges of one batch. Judging "short" by bytes alone also penalized correct peers, because a
  slow log's segments are mostly padding, which a range omits. A range must also be far shorter than another one named.
- Destroying a `shared_future` waits only if it is the last one, so a discarded job's buffer could be freed under its thread.
