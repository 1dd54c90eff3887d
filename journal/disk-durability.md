# Disk durability

## Problem

With `durability = "disk"` the ordering thread called `fdatasync` twice in every pass that changed anything,
and released its messages afterwards. The proposal, the vote, the prepared position and the commit each
waited for such a pass. Under the standard workload it committed 0.3M orders/s, and a sparse order took 28 to 30
bare sync times. The failure timeout followed pings, which store nothing, so on a disk with 5 ms syncs the first
order after a silence changed the view.

A *bare sync* is one direct write of 4 KiB to allocated blocks and its `fdatasync`.

## Decisions

**The ordering thread queues calls, and another thread owns the buffer.** `QueuedStore` records each pass's
calls as a group, and predicts each entry's offset. The sync thread applies all submitted groups to the
same `WriteAheadBuffer` that memory durability uses, and syncs once.

| Alternative | Why not |
|---|---|
| Mirror the lanes' regions and the cut entries | One write per lane in each sync, from pages that lanes are changing. Not built |
| A redo journal | Changes of the vote record would consume journal space while an uncommitted entry holds the tail. A second loader for format 1. Not built |

**The core holds messages, not its driver.** `SyncGate` is in `src/consensus`, so the simulator runs it. Its rule
has no list of messages that promise something: every message waits, except the two that assert nothing.

**Two syncs per commit, not four.**

- A proposal leaves at once and is no vote, so the leader's sync overlaps the followers'. If it still counted,
  a follower could prepare a batch that the leader loses, and those two could not form a pair.
- An acknowledgment does not wait for the commit mark. It waits for the replica's own prepared position, as for
  both peers'. A replica that loses the mark is one that has not committed yet, because all that it sent
  later waited for the mark. Readers see a commit only after its sync, so no segment is ahead of the buffer.

**One `fdatasync` per sync** ([since reverted](bugs/bug-damaged-last-sync-rolls-back.md))**.** [The first design](write-ahead-buffer.md) rejected that, because a damaged newest
root looks like a torn one. Now one sector holds a confirmed and a tentative root, so only damage to the last
sync's entries is ambiguous. An unsynced write then confirms the root, which leaves that case to a power loss.
The tentative root carries a checksum of its entries' checksums and states: an interrupted sync of an earlier
start can leave valid entries at the same offsets.

**A commit rewrites no entry.** Marks in place would write each entry again when it commits, about three
syncs later. The root holds the offset before which every entry that is not discarded is committed.

**The own sync time is part of the round trip.** No peer can inflate it, and it is the shorter of the last two
syncs. The first version made each pong wait for a real sync instead, which needed no change to the failure
detector. But pings are frequent for 100 ms after each order, so a trickle of orders kept the disk syncing.
A sync that outlasts a quarter of the timeout stops the replica's timers, as the blocked thread used to.

**Memory nodes are unchanged.** A node already reads all waiting votes, syncs once and then answers. It has
nothing else to do meanwhile. A pair commit takes the members' concurrent syncs and then the nodes'.

## Measurements

The standard workload for 2 s on a 32-vCPU AMD EPYC virtual machine, medians of three runs. All six nodes shared one
virtio disk with ext4, whose bare sync took 111 to 147 us and whose sequential writes reached 1.7 to 2.0 GB/s. The new
code was the version whose pongs waited for a sync.

| Offered | Before: committed | Before: p50 | After: committed | After: p50 |
|---|---|---|---|---|
| 1,000/s | all | 3.4 ms | all | 1.1 ms |
| 300,000/s | 292,000/s | 6.2 ms | all | 1.2 ms |
| 750,000/s | not run | | all | 1.9 ms |
| 1,500,000/s | 306,000/s | 1.1 s | 890,000/s | 3.8 ms, p99 1.4 s |
| 1,500,000/s, all nodes on tmpfs | not run | | all | 55 us |

The last two rows show that the shared disk is the limit. A replica writes about 390 bytes per order, to the buffer
and to a segment, so three need 1.75 GB/s at 1.5M orders/s.

On seven virtual machines, one per node and one for the clients, all lost power twice under about 95,000 orders/s:
in a full view, and in a pair view. Two further firms recorded their acknowledgments. After each restart no replica was
recovering, and all 176,322 recorded orders were in the log at their indexes. That power loss dropped the page cache but
kept direct writes, so only the unit tests cover torn entries.

## Do the tests notice?

`tests/simulation/mutations.toml` has a wrong variant for each rule above, from `peer_message_before_sync` to
`read_reused_blocks`. `view_record_with_a_tentative_root` passed the random power-loss test at first, so it has a
test of its own.

## Nine syncs were three replicas on one disk

A sparse order took 7 to 11 bare syncs with all replicas on one disk. Each replica syncs three times per order (the vote, the
prepared position and the commit mark), which makes nine on that one device. The benchmark therefore put one replica
on the disk and two on tmpfs, and then showed 0.4 to 1.3 syncs, which is impossible: the two had excluded the third as slow.
It now raises the failure timeout, and prints the members. [Its figures](earlier-figures.md#disk-durability) have their own entry.
