# Catching up

## One peer, and no checkpoint

Simulator seed 2003632 on `728b1d5` stopped the log for ever. A replica was further behind than its
staging memory, and the only replica that could have signed its peer's checkpoints had been wiped.
The view change gave it a certificate for the end of the peer's log, which leaves two problems:

1. A chain is authenticated by its end, and the batches before that did not fit the memory.
2. A certified position is not committed, and only a commit frees the write-ahead buffer. So a backlog
   that fitted the memory but not the buffer stopped the log too.

| Option | Verdict |
|---|---|
| Fetch digests first, or walk backward from the certificate | Needs new messages and a backward segment reader, and solves only the first problem |
| Spill the staged batches to disk | A liar fills the disk, and the second problem stays |
| Sign the start position without its data, commit it, and then fetch | Rejected on paper: the other correct replica may have discarded the base's last batches for a higher certificate, and then only the liar has committed data |
| Fetch twice, keep a few positions from the first pass, and commit by depth | Chosen. No new message, 48 bytes per 64 MiB, and twice the transfer in a rare case |

Committing by depth needs an invariant that the code did not have. A member counted its pipeline from
the view's start position, so each view could add a pipeline of uncommitted batches. Spin forks that
rule with three views (`DEPTH_FROM_START`). Members now count from their committed position. They
count bytes, because 256 batches can exceed a small buffer. The limit first followed the checkpoint
interval, so safety depended on a setting. It is now part of the cluster id; see
[protocol-review.md](protocol-review.md).

A scan is kept per peer, because the source changes at least every 5 s. It is dropped only after
64 MiB of other progress, or a liar could restart it for ever by serving one valid batch at a time.

On a real cluster with default settings and a backlog of 820 MB, `728b1d5` had committed nothing after
20 s. The new code formed the pair after 9 s, on ten heavily shared cores.

Reading the code found a safety hole that no seed had. Batches up to a required position survived a
change of source, still marked committed on the word of the old source, which as "the other peer"
could then confirm them. A staged batch now records who made the claim.

## Speed

The live rate is 1.5M orders/s, of 150 bytes each in the log. In the first profile no thread was
saturated: the source read, the receiver hashed, and then both waited for the next request.

| Step | Under load, quiet machine | Without load, tmpfs, shared machine |
|---|---|---|
| `728b1d5` | 3.4M/s on disk, 3.9M/s on tmpfs | 3.0M/s |
| Two requests of up to 4 MiB in flight; one position query per 16 MiB | 2.4M/s and 2.2M/s | 2.1M/s |
| Requests of up to 2 MiB; three threads hash and check the chain; copy before decoding; commit every 16 batches | 4.1M/s and 4.8M/s | 6.1 to 6.7M/s |

The last disk figure is for an outage of 10 s, and the others for 3 s.

The second row was a regression. A trace of the requests showed a timeout of 24 ms about every
80 MB, whenever 6 MiB were outstanding for an 8 MiB ring. Between timeouts the one hashing thread
limited the rate to 3.4M/s. The changes of the third row were not measured separately.

Multi-buffer hashing was the wrong guess. Per SHA-256 digest, on a busy machine:

| Input | OpenSSL, SHA-NI | libipsec-mb 1.3, AVX-512 |
|---|---|---|
| 82 B | 157 ns | 141 ns |
| 150 B | 215 ns | 174 ns |
| 400 B | 434 ns | 245 ns |
| 4 KB | 3,652 ns | 1,376 ns |

Most orders are small, and the library exists only for x86-64.

The next limits are the receiver's ordering thread, which copies each batch twice and applies it to the
session table, and the disk. With all replicas on one disk, a catch-up at 4.5M/s reads 0.7 GB/s and
writes 1.1 GB/s, and `dd` got 1.9 GB/s from a mix of reads and writes.

A source used to answer a whole request on the thread that also served its subscribers, so its engine
waited for up to four disk reads. Subscribers now have their own thread.

## A slow fetch kept almost nothing

In an emulated guest on a loaded host, a replica that had been paused never rejoined. Its committed index rose by 50 per
second and its peers' by 120. The first guess was a lack of processor time. But the rate was constant at about 570 entries
per 11 s, which is a few responses per change of the source.

A streaming fetch asked the other peer for evidence only every 16 MiB. It also tried the other source every 5 s, and a change
of the source discards the batches without evidence. So below 3.3 MB/s it kept only the first responses after each change. A
slow link or a slow disk has the same effect as that guest.

It now also asks after 0.5 s, and keeps a source for at least eight measurements, for the case that one request takes over 5 s.
The scenario `CatchUp.KeepsItsProgressWithSlowSources` fails without either. Keeping the unconfirmed batches across a change was
rejected: a liar's batches would make the correct source's chain look false.
