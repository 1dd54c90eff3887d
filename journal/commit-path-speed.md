# Speed of the commit path

All figures: 32-vCPU AMD EPYC virtual machine, shared memory, three replicas and the load generator on
it, the standard workload unless stated.

## The machine

| Operation | Cost |
|---|---|
| Cache line between vCPUs, one way | 230-270 ns; 50-90 ns for the few pairs that share a die |
| Dependent load, 768 KB / 2 MB / 8 MB / 64 MB working set | 12 / 77 / 173 / 288 ns |
| The same on huge pages | 11 / 19 / 166 / 190 ns |
| Ed25519 verification, same binary, minutes apart | 46-82 us |

There is in effect no L3 cache, and a vCPU's speed varies by 1.75 times with the host's other tenants.
One binary gave a median of 14-17 us and, a quarter of an hour earlier, 23-45 us. Three runs of old
against new cannot resolve a 15% change under that.

## What the first version did

It saturated at 1.0-1.3M orders/s, and slower the larger its backlog.

| Change | Evidence | Effect |
|---|---|---|
| Pending orders in 192-byte blocks with inline payload, no global list, prefetching of a session's next orders | Three quarters of the ordering thread's samples were on loads of cold nodes | None visible until the next row |
| Keep the prefetches | GCC 12 had deleted every loop whose only effect was `__builtin_prefetch`; libstdc++ 12 compiled `std::ranges::copy` from `span<const byte>`, and `==` on digests, to byte loops | With the row above and the next: 1.5M/s sustained, median 40-60 us |
| Per-session state grouped by session number, four buckets inline | Eight cache lines per session, and a quiet firm's lines leave L2 between its orders | Not measured alone |
| A pre-faulted heap on huge pages, and `MADV_COLLAPSE` on the buffer and peer rings | The table above | 37-72 us to 29-41 us in alternating runs; the stall at the start of a run fell from 20-30 ms to 3-10 ms. The mappings alone: 38-45 to 38-44 us, within noise |
| Write prefetches before stores to polled lines; read prefetches of following records; no writer fence | A timeline of one order showed 550-1,000 ns per hop | 35-58 us to 31-41 us, together; the fence alone was within noise |
| One acknowledgment list per pass | Each store to a polled line stalls the store queue for a transfer | 13.8-17.0 us to 13.4-14.5 us, alternating, on a fast host |

Applying a whole batch to the session table before cleaning up caused a bug: with four inline buckets,
removing "everything resolved" from one bucket took later orders of the same batch, which a non-member
then counted as missing. The cluster tests caught it; the simulator did not, because its batches
rarely held five orders of one session.

## What did nothing

To get below the host's noise, a temporary build switched between twelve variants every 30 ms of one
run, and the 10 ms windows were grouped by variant. Medians in us, three 7 s runs:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As committed (echoes at most every 2 us) | 29.3 | 34.6 | 28.2 |
| Echoes every 0.5 us / 4 us | 29.2 / 30.0 | 33.5 / 34.3 | 28.7 / 29.3 |
| Proposals at least 3 us / 5 us apart | 28.8 / 29.6 | 33.5 / 33.0 | 30.6 / 29.7 |
| At most two batches / one batch in flight | 29.4 / 32.1 | 34.0 / 39.4 | 29.1 / 32.3 |
| Answer peers before reading orders | 34.8 | 37.9 | 31.9 |
| `pause` in idle passes | 30.2 | 31.9 | 29.7 |
| Poll only a record's first line | 31.1 | 34.0 | 29.3 |

Fewer ingress or generator threads and `-O3` were within noise too.

## Where the time is

Timed sections suggested about 415 ns per order and 2.5 us per batch on the leader's ordering thread,
so the next step seemed to be moving payloads, history and acknowledgments off it. Deleting that work
in the temporary build, which then gives wrong results, showed how little that could gain:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As committed | 31.6 | 32.7 | 29.7 |
| No acknowledgment history | 31.6 | 31.9 | 28.0 |
| No acknowledgments from the leader | 34.3 | 32.4 | 28.8 |
| No payload copies | 31.2 | 29.8 | 27.3 |
| None of the three | 29.3 | 30.0 | 25.7 |
| No write prefetch in the write-ahead buffer | 41.0 | 40.7 | 44.3 |

The last row is the one prefetch that matters by itself; prefetching 8 or 32 KB ahead instead of 2 KB,
or every line of a ring record, changed nothing.

What remains is the fixed cost of each step. An idle cluster takes 9 us for eight hops (six between
processes, two between threads), each with two or three serial cache-line transfers, and under load
each hop also waits for the pass in progress. Fewer hops or closer cores would help: the client could
collect three `Prepared` messages, which needs the model first, and on pinned hardware the three
ordering threads could share a die. Here the host moves vCPUs, so placement cannot be chosen.
