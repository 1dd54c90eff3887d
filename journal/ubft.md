# What slotlog takes from uBFT, and where it differs

## Problem

The required design is "in the style of uBFT and its consistent tail broadcast". Before building, we
read the prototype (`LPD-EPFL/ubft`, commit `504eba0`, directories `tail-p2p/`, `tail-cb/` and
`consensus/` under `ubft/src/`) to decide whether to port it, and otherwise which parts to keep.
Everything below comes from reading the source. We did not build or run it, so the defects are not
reproduced.

## Options

| Option | For | Against |
|---|---|---|
| Port the prototype and replace its RDMA layer | A published fast path | No persistence, restart, state transfer or automatic failover. It trusts peer input in the ring and throws on it above the ring, so every layer would need changes |
| Keep the design and write new code (chosen) | Peer input is untrusted from the first line, and restart is part of the protocol | The changed protocol needs its own verification: see [model.md](model.md) |

## What we take

- One-sided writes into a ring in the reader's memory. The writer never waits and overwrites the
  oldest records; the layer above repairs losses.
- The reader's sequence: read the incarnation, copy, read the incarnation again, verify a checksum.
- Three replicas and a small trusted memory, in place of four replicas.
- An unsigned fast path that needs every replica, and a signed slow path that uses single-writer
  registers. Our `PROPOSE` is its LOCK and our `VOTE` its LOCKED.
- Order digests in the consensus messages, and small layers.

## Where we differ

### Ring (`tail-p2p`)

| | uBFT | slotlog | Reason |
|---|---|---|---|
| Layout | One maximum-size slot per message | A record spans fixed-size slots | Orders range from 1 to 4096 bytes |
| Header | XXH3-64, 32-bit incarnation, 32-bit size | 64-bit incarnation, length, checksum | A full incarnation never repeats |
| Checksum input | The body only | Incarnation, length and body | Otherwise an old body and its hash are valid under a new incarnation |
| Torn reads | No per-word tags; the hash alone detects them | A tag in every 64-bit word, then the checksum | We assume only that an aligned 8-byte store is atomic |
| Memory access | `volatile` and compiler barriers | Atomic loads and stores | Defined behaviour under concurrent writes |
| Remote length | Passed to `memcpy` unchecked | Bounded before the copy | A peer may write 0xFFFFFFFF |
| Sender's bound | Compared with the slot size, which includes the header: one header too long | The maximum record size | The excess lands in the next slot |
| Overrun | Scans for a falling edge of incarnations and resumes silently | Reports a gap and resumes at a valid record | The layer above must know that it has to repair |
| Refusals | Not counted | Counted per source: torn, stale, overrun, malformed | A faulty peer must be attributable |

### Broadcast (`tail-cb`)

| | uBFT | slotlog |
|---|---|---|
| Fast path | Each message is echoed by all receivers | Votes name a chain digest, so the newest covers its whole prefix and replaces lost ones |
| Slow path | Signatures verified in a thread pool, and SWMR registers | One signature covers every batch since the previous one; a register holds an epoch, one seal and one certificate |
| Switching | Toggled manually | Automatic: a view change to a pair view, and readmission back to a full view |
| One replica down | Signatures until it is repaired | Optionally unsigned: the memory nodes compare the two members' votes |
| Byzantine input | Throws, which ends the correct process | A refusal value and a counter |

### Consensus (`consensus`)

| | uBFT | slotlog |
|---|---|---|
| Unit | Prepare, certify and fast commit per instance | Cumulative positions in one hash chain |
| Progress | Checkpoint windows bound the open instances | A bounded pipeline; checkpoints are off the commit path |
| View change | The application calls `changeView` | Timeouts; a view also fixes its members |
| Decoding | Wire bytes cast to structs | Validating decoders |
| Persistence, restart, state transfer | None | Write-ahead buffer, segments, epochs, catch-up, memory-node recovery |
