# Snapshots and output are certified by the log

## The problem

Engines signed each other's snapshots and output segments, and kept the signatures in files. A signature is void once its key is
replaced, and it existed only if a peer had been asked in time. So output with one holder could not be fetched, new keys stalled a
recovery, and `wait-healthy` passed while output was unsigned. Each such case had added a mechanism: votes and their renewal, slices,
ranges, offers, a pending directory and five kinds of marker file. The `bug-*` entries about output and snapshots record them.

## The design

Each engine logs (index, snapshot digest, output digest), and two equal entries certify them. The output digest is the root of a hash tree:
an index per segment, which names the previous index and one table per firm, which names that firm's blocks.

The manifest lists what the directory *should* hold, and marks what is incomplete. One loop completes it from any source. A wiped host, a
damaged block, a diverged engine and a standby differ only in what they list. A file that is not listed is reused if a certificate names its digest,
so losing the manifest loses no output.

| Choice | Alternative | Why |
|---|---|---|
| A chain of indexes | A catalog of all segments in each digest | A catalog grows without bound or depends on retention, which is a local setting |
| A table per firm | One table per segment, in memory | A day at 3M messages/s has about 128M blocks: 6 GB of locations. With tables, memory holds 72 B per firm and segment, and a quiet firm does not read the busy firms' tables |
| Files named by index, replaced through staged names | Files named by digest | Digests need no staging, but the names are documented, and operators read them |
| A start uses its newest uncertified snapshot | Always replay from the certified one | After a stop at a close, the next build would replay the day. The ledger shows whether a peer disputes the snapshot |
| The snapshot thread has its own link to the replica | The ledger arrives with the log | The feed stops when the log is trimmed or `restore_state()` runs, which is when the ledger is needed |
| The default keeps two days *and* up to 16 GiB | Exactly two days | A small cluster would have lost days that it used to keep |

The chain requires that all engines cut their segments at the same indexes. With local intervals, two engines that once cut differently would
never agree again. So the intervals are logged too.

## Output of earlier releases

Engines of earlier releases hold different ranges, with different boundaries, and start from different snapshots.

| Option | Result |
|---|---|
| Build the chain over the old segments | The roots are equal only if two engines hold exactly the same. Otherwise nothing is ever certified again |
| Each engine logs its list, and a segment in two lists counts | A new key retires its engine's list, so two new keys lose the certificate: the old bug |
| The same, and then both log the agreed list | Chosen. The agreed list outlives the keys. It names its predecessor, or a liar could match a stopped engine's stale list and undo a later one |
| Hash the old files in place | Block order depended on how a segment was obtained, so equal messages had different bytes. The migration rewrites them in order of firm, and the same function splits a segment at a peer's boundary |

The new chain starts at the first import entry, because that index is the same for all engines. The ledger refuses a first import after a certificate, so a liar cannot cut an existing chain.

A segment that fewer than two engines hold intact stays uncertified. Certifying single blocks would have saved its other blocks, at the price of segments with holes.

## What went wrong

- Two wiped engines told a firm that its messages were not retained, while they were fetching them from the third. An engine now skips a message only once both peers have said that they lack it.
- A start without the replica's durable index deleted the successor of the oldest snapshot. It now deletes no certified snapshot until it knows that index.
- Orders that were sent right after the engines started passed a multiple of the interval before it was declared, and no snapshot followed. Such a declaration now causes one.
- With a restore that outlasts four intervals, the engine was four intervals behind again, and restored again. Only growth of the lag after a restore counts now.

## Many readers

Each `OutputReader` link took 2.1 MiB of `firm_link_memory_bytes`, so an engine accepted 963. The request ring was sized for 4,096 streams. A reader now
starts with rings of 64 and 512 KiB, and changes to the large ones at its 17th stream: 2,978 readers. A response ring of 256 KiB would give 4,681,
but would carry only about 100 KiB per round trip.

## Cost

One run on a 32-vCPU virtual machine with a load average above 60, an `-O1` build and shared memory, so only CPU times mean anything.
For 16.2M messages of the example exchange (948 MiB), the thread that hashes and writes them took 1.21 s, which is 0.22 cores at 3M/s. The
applying thread hashes nothing, and the serving thread no longer computes a checksum per block.

In a second such run, a wiped engine fetched 505 MB in seven segments in 1.08 s, or 470 MB/s, with 0.94 s of CPU time in all on its snapshot thread. That one thread
copies, hashes and writes each block, so it is probably the limit. An optimized build on an idle host was not measured.
