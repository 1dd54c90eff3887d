# Segments, repair and recovery

## Problem

Three replicas write 280 MB/s each to one disk. A reader must find any index, a restart must not read
the whole log, and a damaged file must be replaced from peers of which one may lie.

## Direct I/O

`storage_benchmark`, three alternating runs, load average 96 on 32 cores, a shared virtio disk.

| | Page cache | `O_DIRECT` |
|---|---|---|
| Writer | 180, 181, 204 MiB/s | 603, 575, 575 MiB/s |
| Writer's CPU time per 384 MiB | 1.4-1.7 s | 0.19-0.22 s |
| Replay of segments just written | 4.3-5.8 GiB/s | 0.55-0.87 GiB/s |

Buffered writes miss the required rate, and the time is CPU time. The buffered replay is fast only
because those writes filled the cache. Recent batches come from the buffer anyway (5.6 GiB/s), and a
scrubber that reads the cache checks nothing.

A wrong guess was that replay needs larger reads. `dd iflag=direct` gave 1.4-1.9 GB/s at 1 MiB,
1.2-1.3 at 4 MiB and 1.1-1.5 at 16 MiB, so reads stay at one frame.

The writer copies, checksums, writes and syncs in sequence on one thread. On tmpfs that is CPU-bound
at 940 MiB/s. Overlapping the steps was not tried; several GB/s would need it.

## Blocks and frames

| Option | Why not |
|---|---|
| A checksum per batch | One per 200 bytes at small batches, and an append would rewrite the last synced sector |
| An index file | A second file to keep consistent, check and repair |
| Binary search that resynchronizes on a magic number | A firm can put a valid block header in its payload |
| **Padded blocks that never cross a 1 MiB frame** | Wastes 2 KiB per flush and half a batch per frame, on average |

Start-up does resynchronize after a damaged header, so that damage just below a checkpoint leaves the
replica intact. That is safe there because it checks the chain from the checkpoint. Readers do not.

## Repair

Replicas have different block boundaries, so a repair rewrites a whole segment. The next segment's
header states where the chain must end, which makes every source untrusted, the local blocks
included. Using the local blocks matters for more than speed: two replicas that are damaged at
different offsets of the same range cannot serve each other the whole range, but can serve each
other's missing blocks.

## Checkpoint votes

Keeping a peer's early votes needs a bound and an eviction rule under a liar. Instead an early vote
is dropped, and whoever reaches the checkpoint later gets a reply to its own. A replica journals its
uncertified checkpoints, so it can still sign one long after the table is gone. The first version
had no way to replace a lost journal; now a replica that counts fewer checkpoints than its log's size
implies reads its peers' certificates in order.

## `recover`

- Installing only a checkpoint and letting the background repair copy the log would take constant
  time, but would report success while one copy exists. Recovery copies the log.
- Skipping the indexes that may have been acknowledged contradicts "no gaps", and nothing bounds
  their number when disks are lost. They are reused under a new generation that links enforce.
- Each replica's `state` moves to the new generation before its segments grow. Otherwise an
  interrupted recovery followed by a start of the old generation would present voted batches as
  committed.
- Memory-node epochs are not read offline, so "intact" cannot detect a backup that was restored and
  never started. The report says so.

## A test that was wrong

The full-disk test set `RLIMIT_FSIZE` to 256 KiB on the leader. The limit also applies to `memfd`
rings, so the replica refused `status` links. The limit is now above the ring size, and the test
writes past it.
