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
