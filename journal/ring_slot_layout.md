# Ring: small slots or one record per slot

## Problem

Orders are mostly 64-128 B but reach 4 KB, and replica messages reach 136 KiB. A slot can hold the largest record, or a
record can span 64-byte slots.

## Options

`experiments/max_size_slots` is the strongest form of the first layout: 5,504-byte slots, of which a write touches only
the lines it needs, plus one unused line per lap so that no word keeps a tag for a whole period. Rewriting such a slot in
full, which is what a large `Geometry::slot_size` does, would make every order cost as much as a 4 KB one.

`ring_benchmark`, 7 interleaved repetitions, 32-vCPU EPYC at a load average near 60. Nanoseconds: median (range).

| Measure | Body | 64-byte slots | Maximum-size slots |
|---|---|---|---|
| One thread, one ring | 64 B | 70 (69-99) | 64 (53-79) |
| One thread, 600 rings | 64 B | 113 (78-142) | 243 (183-326) |
| Round trip | 64 B | 1,143 (389-1,372) | 1,321 (1,216-1,550) |
| Stream | 64 B | 145 (62-157) | 133 (41-153) |
| One thread, 600 rings | 4 KB | 1,281 (686-1,731) | 1,528 (1,185-2,014) |
| Round trip | 4 KB | 5,341 (1,968-6,721) | 5,289 (1,447-6,272) |

Only the 600-ring row at 64 B is outside the noise. The experiment lacks the product writer's prefetch, but before that
was added the same row read 135 against 272 ns on a quiet machine. The expected large gain on a single ring did not
appear.

## Decision

Small slots. They are twice as fast with many rings, and capacity decides the rest: a session's window of 256 orders of
64 B takes 32 KiB instead of 1.3 MiB, or 19 MiB instead of 0.8 GiB for 600 firms on each replica. A 136 KiB message does
not fit the other layout at any reasonable size. The price is resynchronization (`ring_resynchronization.md`).
