# The durable watermark

## Problem

`revoke-firm` succeeded, all replicas lost power, and after `recover` that firm traded again. Firms had also received
output that the recovery made void. A commit allows no sync within 20 us, so the acknowledgment must stay as it is.
`Client::get_durable_index()` existed, but nothing waited for it, and it trailed the acknowledgment by 17 ms (p50), because it rides on
periodic reports.

## Options

| Option | Result |
|---|---|
| Replicas exchange their durable indexes, and each publishes the second highest | Rejected unbuilt. It adds peer messages to the ordering thread, and a reader would trust one replica's word for two disks |
| A subscriber buffers entries until two reports cover them | Rejected unbuilt. Entries point into one poll's buffer, so it needs a copy and a second flow control |
| **A replica sends a durable subscriber only what its own disk has** | Chosen. The existing quorum of two equal copies then means two disks, and the client is unchanged. An extract's signer does the same |
| An engine holds back its output | Rejected unbuilt. A chunk ends at a block's end, and the day and the last sequence would each need a second, durable version |
| **The `OutputReader` holds back an agreed message** | Chosen. It buffers copies already, and compares them during the sync. Engines report their replica's durable index only while a link waits for it |
| Every operator query waits for the disks | Rejected. With two stalled disks, one unsynced command would keep an emergency `halt` from being sent at all |
| **A command waits after its commit, and every run before it prints** | Chosen. The second wait covers the highest command in any answer, so it needs no knowledge of an operation's shortcuts |

The first draft gated only messages. A reader would still have announced a new day, and the gateway sent End of Session, for a close that a
power loss then removed. A chunk now names the close's index, and two engines must agree on it.

## The writer's interval

The writer paused for 5 ms after each sync, so an entry waited up to 5 ms plus two syncs. Each sync pads a segment to 4 KiB, so continuous syncing
on a disk of 0.14 ms would write up to 29 MB/s of padding. Readers therefore send a `SyncDemand`, and only then does a sync start every 1 ms. The
standby sends none, because it would raise the padding of every cluster with a second site, and it writes every 5 ms itself.
The commit path is unchanged: it wakes the writer as before.

From the acknowledgment, by `bench/storage/measure_durable_delivery.py`; two runs of 200 orders, shared memory, 32 vCPUs at a load average near 40, a
virtio disk with 0.13 to 0.15 ms per append and sync, and a build with `-O1`:

| Reader | p50, us | p90, us |
|---|---|---|
| `Client::get_durable_index()` | 17,159; 17,256 | 19,256; 19,438 |
| Quorum subscriber | 38; 39 | 65; 79 |
| Durable subscriber | 834; 853 | 1,111; 1,203 |
| Output reader | 95; 67 | 139; 116 |
| Durable output reader | 818; 870 | 1,299; 1,304 |

The interval's gain was not measured by itself; by arithmetic it is about 2 ms of the p50. With `durability = "disk"` the buffer is synced already, so the
watermark could be the committed index there. It is not, so that `durable_index` has one meaning.

## Tests

`tests/cluster/test_durability.py` blocks the segments' syncs, keeps a copy of each segment at its last sync, and restores those copies after
killing all nodes. `DurableOutputTest` has one replica report false syncs.
