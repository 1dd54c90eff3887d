# Ring: tags and resynchronization

## Problem

With records that span slots, a lapped reader does not know where records start. A short tag also repeats. Both had to
be solved with bounded work per poll, against a hostile writer, and without blaming a correct one. This entry is design
reasoning checked by tests; the rejected options were not built.

## Finding a record after an overrun

| Option | Outcome |
|---|---|
| Try each slot as a header and trust the checksum | Unsafe. The checksum has no key, and replicas forward bytes that firms chose, so a firm could plant a record inside an order and have it attributed to a replica. `NeverResynchronizesOnAHeaderInsideABody` fails when the kinds are made equal |
| The writer publishes its position in a control line | Needs an ordering between words, a second line per ring, and its own path across the network |
| Scan the whole ring for the newest record | 262,144 lines in a 16 MiB ring, and a hostile writer can trigger it at will |
| **Two kind bits in the tag; scan forward from the expected slot, 64 slots per call** | Chosen. A correct writer's next head is at most one record away. The same scan handles stale and malformed slots |

Two kind bits instead of one keep zero invalid. With one bit, unwritten memory passes the tag check whenever the first
lap's tag is zero. The price is a tag period of 16,384 laps instead of 65,536, which safety does not depend on.

## Cases that the first sketch got wrong

- **Stop scanning after one fruitless lap.** A record of three quarters of the ring destroys the previous head before
  its own lands, so a correct writer's ring can hold no head at all, and the next one lands at an unknown slot. The scan
  therefore never stops. A ring of garbage keeps its reader awake, which a flooding writer can do anyway.
- **Skip body slots of the expected lap as malformed.** After a pause of one tag period, a correct writer's slot looks
  exactly like that. The refusal is classified only when the scan ends and the distance is known.
- **Wait on the missing word of a torn record.** If the word is from the next lap, it never changes again. The reader
  then waits on the head word.
- **The previous lap's tag means idle.** It also appears 16,383 laps ahead. `read_record()` checks that the previous
  record's head is still in place. `has_data()` does not, to stay at one load.

## What the mutation script found

The test for a pause of one tag period passed with the incarnation check removed: the mutant returned a record of the
wrong lap, and the idle check above then reported the gap that the test expected. The test now compares each record's
incarnation. The torn-body test passed on 32 cores and never saw a tear on one, so its writer also lands some records in
two halves.
