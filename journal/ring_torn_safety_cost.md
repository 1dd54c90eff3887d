# Ring: the price of torn safety

## Problem

A commit crosses six rings. Tags add a third to the bytes moved, and each side also packs or unpacks and hashes. The floor
is a plain ring (`bench/ring/plain_ring.h`): one or two cache-line transfers per hop, about 430 ns for 64 B here.

## Result

From the table in `docs/internals/ring.md`: about 140 ns per hop at 64 B, under 1 us per commit, and about 1.2 us per hop at 4 KB.
The instruction cost of a write and a read is 70 ns against 7 ns.

## Changes, one at a time

32-vCPU EPYC, load average about 3, three alternating runs, nanoseconds. The same binary varies by up to 40% between runs,
and round trips by a factor of three with core placement, so small gains cannot be seen.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| AVX2 instead of scalar packing (one run) | pack and unpack 4 KB | 982 | 264 | yes |
| AVX-512 VBMI instead of AVX2 (one run) | the same | 264 | 119 | yes |
| Stage the header before the body's ring stores | 600 rings, 64 B | 191, 177, 175 | 176, 111, 129 | yes |
| `prefetchw` 16 lines ahead | stream, 64 B | 164, 128, 121 | 70, 127, 134 | yes; inconclusive alone |
| Prefetch 96 lines ahead instead of 16 | round trip, 4 KB | 6360, 5533, 6714 | 4968, 5357, 5196 | yes, after a long record |
| Inline XXH3 up to 240 B | stream, 64 B | 106, 78, 68 | 70, 53, 71 | yes; the library call was 25% of the profile |
| `gnu::flatten` on the write and read paths | one thread, 64 B | 110, 111, 117 | 82, 107, 106 | no: within noise |
| Prefetch the body lines on every idle poll | round trip, 64 B | 1111, 354, 1028 | 976, 1028, 907 | no: it triples the lines that an idle ring polls |

The header change has a reason beyond its numbers. A vector load that spans several recent stores waits until all earlier
stores have completed, so staging the header after the body's stores made the head line's miss wait for theirs.

On an AVX2-only EPYC with a contended host, all changes together were not distinguishable from the first version, except
that 4 KB records over 600 rings were slower (1647, 3082, 2775 against 1220, 2265, 2184). The long prefetch is the
suspect: it fetches lines that 599 other rings then evict. Measure this again on a quiet machine.

## Not tried

The profile at 64 B is flat. What remains is the staging copy on the writer and the separate hash pass on both sides. A
checksum fused into the packing loop would remove both, but it would be our own hash function.
