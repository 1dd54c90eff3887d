# Memory node design

## Problem

The memory node is trusted, so it must be small enough to audit. It is also on the commit path of
unsigned pair views, at up to a million votes per second, and a lying replica can send it anything.

## Decisions

**Answers are deferred to the end of a pass.** The node applies every waiting request, saves once, and
then answers from the saved state. Answering each request at once would need one save per request,
which is one `fdatasync` each with `durability = "disk"`. Reading later than the write is safe, because
a later state only shows more. Matches coalesce too: one `MatchAnswer` per member and pass.

**Votes are not saved; `matched` is.** A lost vote only delays a match, and members repeat votes.

**Two slots and a sequence floor.** We considered three layouts for the live file, on paper only:

| Layout | Syncs per save on disk | Fault |
|---|---|---|
| Two checksummed slots, newest valid wins | 1 | Damage to the newest slot silently rolls back an answered write |
| Two slots and a selector word, synced in turn | 2 | Twice the latency |
| Two slots, and the last complete sequence written after the sync (chosen, and [since replaced](bugs/bug-damaged-last-sync-rolls-back.md) on a disk) | 1 | Only damage together with a power loss right after a save goes unnoticed |

**Signatures are verified only on a raise, and raises are rate-limited.** Verifying every write would
cost up to 0.5 ms per message of a liar, and would put 160 us on the signed path's commit. Caching which
fields are verified does not help, since a liar changes them before each raise.

**A merge skips invalid certificates.** The protocol keeps the higher-ranked field on a merge. Then a
liar's high-ranked garbage on one node would replace the valid certificate that its reinstalled
successor wrote to the other, under the successor's epoch, where no raise would clear it.

**One rejoin message.** `JoinRequest` raises the sender's node epoch and returns the whole state, and
epoch 0 only reads. So the raise cannot follow the merge, which the Spin model shows to be wrong.

## Not solved

A liar can raise its epoch on one node as fast as its successor can raise the other two. An absolute
bound, such as the node's wall clock in microseconds, would remove the delay but adds a clock to the
trusted code. We left it, since it affects only the return of a reinstalled liar.

## Measurements

`memnode_benchmark` on 32 vCPUs, shared-memory links, state in `/dev/shm`. Noisy: the load average was 23.

| Case | Three runs |
|---|---|
| One batch outstanding: both votes sent to both answers read | 2.3, 2.3 and 0.9 us |
| 128 batches outstanding | 8.2, 10.0 and 8.2 million votes/s |
| One batch outstanding, while the third replica sends 64 reads per batch | 5.7, 6.0 and 6.0 us, including the sending of the reads |

At a load average of 98 the same cases gave 9 to 46 us, 2.1 to 4.8 million votes/s, and 7 to 9 us. The
first version met the target, so we tried no alternative. Disk durability is not measured.
