# How a changed engine is kept from rewriting output

## Problem

Three engines were stopped and started on a build with self-trade prevention. They replayed the log after their snapshot,
agreed with each other, and served two cancels where a firm had received two fills. `wait-healthy` passed. Certificates do not
help: a firm receives a message as soon as two engines send it, up to a whole snapshot interval before it is certified.

## Options

| Option | Why not, or why |
|---|---|
| Deliver only certified output | Adds a snapshot interval, or at least a commit and a hash of the output, to an answer of 18 us |
| Refuse every new build until the operator accepts it | Breaks the upgrade after a close, and makes output void for a rebuild that changes nothing |
| Log a checksum of the output each second | Leaves the last second unchecked after a kill, which is where a crash happens. Adds entries to every busy log |
| Compare with the stored output only | The open segment is in memory, so `kill -9` or a segmentation fault loses what was delivered. The fix for a crashing entry would then void up to 10M entries' output |
| Write each batch to a file before it is served | A system call on the path of every answer |
| A checksum in a mapped file on the disk, with the boot id | A write-back makes the next store fault and wait for the file system's journal. A detached disk loses pages without a reboot, and the stale mark would pass as current |
| **A checksum in shared memory, moved to the disk by a clean stop** | One store of 48 bytes per batch. It exists exactly as long as it is current |

Each engine guards only what it served itself. That suffices, because a delivered message came from two engines and any two
that could deliver another include one of them. The same argument lets an engine without a mark serve a build that both others have logged.
A diverged engine drops its mark, which is how a wrong build is rolled back.

The checksum decides, and the stored output only names the message. A check that depended on stored output would pass whenever that was missing.

## Decisions, and what was wrong at first

- **Check, then log the build.** The first design logged the hash and then checked. A failed build would then have been the logged one, and
  the rollback would have needed a check that a wiped host cannot make.
- **The same build is checked too.** A flag or a file can change the rules without changing the executable.
- **The check runs inside the normal replay.** A separate dry run would double the time of every restart. Snapshots are the only effect that outlives
  a failed check, so the engine skips them while it checks, and replays once more only if it skipped one.
- **Only a failed check reads the stored output,** in a second replay, so naming the message costs a normal restart nothing.
- **The engines' records reach the state machine as ticks.** A program may count on consecutive indexes, so they are not hidden. But digests follow every snapshot, so at first
  no new build could start from an archive that ends at a close. Assuming that records have no output would be wrong for a timer that fires at one. Waiting for another entry
  before serving such output would chain snapshots at an interval of 1. So an engine declares `answers_records` before it first serves it.
- **An engine with a mark never trusts its peers' builds.** At first it did, but one of the two may lie.
- **The mark is a prefix of the messages, not of the entries.** A batch can end inside an entry, and more messages after all served ones contradict nothing.
- **The hash leaves out the libraries beside libc.** With them, a second site with another patch of libc could not start without making output void.
  The price is that a changed `libm` is caught only by an engine that has its mark.
- **An acceptance is used once.** The declaration names the acceptance that the engine started under, and an engine stops at a later one. Otherwise an old
  build could serve past the acceptance, and the accepted one would replace output that no reader is told about.
- **Readers need an output generation.** Old and new messages of the void range have the same sequences and indexes. Stamping the new ones with the index of the
  acceptance would have avoided it, but a replay at a second site computes them before it reads that entry.

## Snapshot points

The digest of the output chains the segments between snapshots, so engines that cut once at different indexes never agree again. Options that must be equal
were therefore not enough, even with a health condition. Each engine logs its intervals, and all use the median: one wrong or lying engine
changes nothing, and a rolling change takes effect with the second engine. The default in bytes was at first 8 checkpoint intervals alone.
A disk of 128 MiB with `retention_bytes` of 8 MiB then still filled, after 38,369 of 40,000 orders of 4 KB, because the replica holds up to three intervals.
It is now also bounded by `retention_bytes`. That setting may differ between hosts, which the median makes harmless.
