# Engine records in the log

## Problem

Engines certified snapshots and output with signatures in side files. A certificate then depended on keys that an operator
replaces, on a peer being up to sign again, and on files that no standby copied. Eight known issues had that one cause.

## Options

| Option | Result |
|---|---|
| An engine signs its record, and replicas verify it like an operator's command | Rejected. Replicas learn engine keys from `cluster.toml`, which differs between hosts during a rotation. One member would refuse what another times, and that changes views. It also costs a verification on lane 0 per record |
| Engines open sessions, like firms | Rejected. It takes firm ids, and a halt or a rate limit would stop certification |
| A new `EntryKind` | Rejected. A state machine that throws on an unknown kind would stop at the first snapshot |
| An operator's command without an operator | Rejected. A command suspends every lane for one commit, and revokes all direct firms. A liar could do that each millisecond |
| **The payload of a tick, attributed by the link on which it arrived** | Chosen |

An engine is in its replica's fault domain, so "replica N says that its engine says" is as strong as the engine's signature. Every view
has a correct member, which votes only for a record that it received from replica N. State machines already had to accept a tick at any time.

The price: a non-member must reach both members to log a record, and a record proves nothing outside the log.

## Rules that were not in the first draft

- **Precedence.** Records, ticks and commands compete for one entry number per millisecond, and the leader takes the newest version.
  A liar could thus take every number, and a correct replica would then suspect a correct leader. The engine whose last record is
  oldest goes first, and the others one retry timeout later.
- **No future index.** Digest indexes must rise, which logs a repeated record once. A liar's index of 2^63 would have blocked its seat forever.
- **Retirement.** A replaced liar's digest would have counted beside the next liar's. `retire_replica_key` discards that seat's digests.
  A liar that is wiped under its old key keeps them until the next certificate.
- **A separate publication.** Publishing the whole registry per record would let a liar make the ordering thread copy every firm's
  record each millisecond. The ledger has a fixed size of about 3 KB.

## Checks

`spec/engine_records.pml` has five wrong variants. The seeded simulator submits records under every fault, and its checker refuses one that is
repeated or that a correct engine never sent. Its first failure (seed 1440) was the model's: it waited for the record of a stopped replica.

## Full disks

Trimming waits for a certificate, a certificate is a log entry, and a full replica stores no batch. So engines that return after the disks have
filled could never free them. `test_engines_certify_a_snapshot_on_full_disks` showed that, and then two further causes.

| Attempt | Result |
|---|---|
| Store only batches that consist of records (not built) | The leader's uncommitted orders precede the record, and must be stored first |
| Any batch may use half of the reserve while a record is pending | The records committed with `durability = "memory"`, but only 68 of 2,500 entries were trimmed. The replica keeps four tables, and trimmed only to one below the engines' limit. The next such table needed more commits |
| On a full disk, also trim to the limit, and offer peers a table above it | Passes with memory durability only |
| An engine whose replica is not current, as with an uncommitted batch, also opens the reserve | No change. The guess was from reading; that state can occur, so the rule stays |
| The request moves out of the lane's cursors, which are private with disk durability | Passes |

A liar could keep the reserve open until half of it was used, so each engine now has [a budget of records](bugs/bug-lying-engine-uses-disk-reserve.md).
