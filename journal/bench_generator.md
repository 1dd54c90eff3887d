# Load generator: open loop in bounded memory

## Problem

The generator must shed nothing, time each order from its schedule, and verify every order, at 6M orders/s and through
outages. A record per order (time, size, index) would take about 150 MB per second of run.

## Decisions

The rejected options were estimated, not built.

| Need | Rejected | Chosen |
|---|---|---|
| Backlog under back pressure | One arrival stream per thread and a queue per session: grows for as long as the overload lasts | One seeded stream per firm, merged by a heap. A blocked firm stops reading its stream. The schedule is also independent of the thread count |
| Scheduled time of an outcome | A table per session | Packed with the size into the client's `user_data` |
| Bytes and indexes | Stored per order | Payloads derived from (seed, session, sequence); one running hash of (index, size) per session. An index mismatch names the firm but not the order |
| When to verify | Live subscribers: three more busy threads, and load on the replicas, inside the measurement | Replay after the run. A run longer than the log's retention would need the live form |
| Commit gap over all threads | One shared timestamp: a contended line in every pass | A timestamp per thread, read by the others only when their own wait could set a new maximum |
| Window percentiles | A histogram per window and thread until the end: about 10 KB each | Merged and reduced to 24 bytes once no order of the window is unresolved |

Debian has no C or C++ HdrHistogram, so the histogram is 50 lines of our own.

## Measurements

- The generator's own work (random numbers, heap, payload, and a `submit` that refuses) is 160 ns per order: 6.3M
  orders/s on one thread with 75 firms and no cluster, on a machine with a load average near 50. The client library
  costs several times that, so the thread count follows the client's cost.
- In a profile under overload, 11% of the time went to building payloads, because every blocked session was retried in
  every pass. A blocked session is now retried on its own outcome or after 100 us. The gain was not measured separately.

## What failed

The thread count first followed the order rate alone. One thread then served 2,000 sessions at 50,000 orders/s, or all
4 KB orders, and on a loaded machine nearly all of the latency arose before submission. The count now also follows bytes
and sessions, and the report shows the delay before submission so that this cannot go unnoticed.

Treating `#` as a comment in traces silently dropped a row whose first cell was a spreadsheet's `#N/A`. Comments are no
longer accepted. The CSV library's integer parser reads an empty field as 0, so fields go through `std::from_chars`.
