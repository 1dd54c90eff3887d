# How one client thread serves hundreds of sessions

All timings here come from a 32-core machine with a load average of 15 to 100, so they are noisy.

**Problem.** On shared memory 600 sessions have 1,800 response rings. Reading all of them in each pass
would take longer than the 5 us latency target.

**Choice.** A pass reads only the link groups with outstanding orders, with the heads of all their
rings prefetched before any is read. Everything else (heartbeats, the third acknowledgment,
reconnection, timers) happens in a maintenance visit, one group at a time, spread over a period.

| Change | Effect |
|---|---|
| Session logic per 64-byte order, with three acknowledgments and without the hash (`client_benchmark`) | 72 to 183 ns in three runs; the hash is 140 to 180 ns, or 3.6 us at 4 KB |
| Compare digests with `memcmp`. `std::array<std::byte, 32>::operator==` is a byte loop in libstdc++ 12 and was over half of `handle_response` in `perf annotate` | 72, 162, 183 ns before; 58, 107, 37 ns after, alternating |
| Check for permanent connection failures every 100 ms instead of in each visit | Copying the failure messages of 6,000 links led the profile (13%) while they connected, and left it |
| Maintenance period of 12 ms instead of 4 ms above 120 groups | A third of the visits. With 2,000 groups on one thread the visits were over a third of the profile. Not timed afterwards |
| On shared memory, hash before the flush, so that the hash overlaps the stores that the flush's fence waits for | Reasoned only; not measured |

The period cannot grow further: a heartbeat counts when it is read, so the period adds to the 80 ms
grace period. Reading heartbeats from one designated group would lift that limit. It was not built.

**Wrong guess.** Dialing all links at once was assumed to be merely slow. With 2,000 sessions the
handshakes exceeded the listener's pending limit and evicted each other: 101 sessions were open after
30 s. With at most 64 attempts per endpoint, all opened in 7.5 s.

## Floods

A limit per pass does not stop a flooding replica: 64 records on each of hundreds of links is
milliseconds per pass. Instead each link has read credit that only the client's own requests and time
replenish, so a flood costs at most two reads per order.

## Resend storms

A stall makes all sessions time out together, and 600 signatures cost the client 18 ms and each
replica 48 ms. The sessions of a client share a budget of 2,000 signatures per second, and a session
that finds it empty retries after a random delay. Reserving future budget in order was rejected: the
reservations outlive the stall and delay a later, needed resend.

A session's timer follows its oldest order's own age. Restarting it at each commit, as TCP does, would
let a lying leader delay each of 256 orders by almost one timeout.

## Time to refusal

Ten `submit` processes each sent one order at a fixed delay after the fault, one run per row.

| Fault | First refusal |
|---|---|
| Two replicas killed | 80 ms |
| Two replicas stopped | 70 ms |
| One replica and two memory nodes killed | 110 ms (100 ms was still accepted) |

In the last row the survivors report a live view until their own failure detection ends, which adds
to the grace period. A partition among the replicas alone should behave the same way.
