# A client host's saturated link causes long waits and refusals (open)

**Found by.** The campaign on separate machines. It repeats with four network namespaces on eight cores, and `tc tbf` in both directions of the client host's link.

**Symptom.** `record_load` offers 50,000 orders/s, with a `Client` per firm and default settings. Single runs:

| Firms | Link, queue | Code | Run | p50 | Longest wait | Refused | Rise of the view number |
|---|---|---|---|---|---|---|---|
| 100 | 50 Mbit/s, 100 ms | Before | 20 s | 4.1 s | Over 29 s | 112,258 | 201 |
| 100 | 50 Mbit/s, 100 ms | Attempt | 20 s | 56 ms | 0.55 s | 0 | 0 |
| 600 | 200 Mbit/s, 100 ms | Before | 8 s | 295 ms | 11.6 s | 1 | 0 |
| 600 | 200 Mbit/s, 100 ms | Attempt | 8 s | 94 ms | 0.51 s | 0 | 0 |

**Cause.** Delay increased the traffic. A session kept 64 KiB queued, and resent all of it at least once a second, behind the copy that had not left.
Each link took its slow stream for stalled, and sent a full-size probe every few milliseconds; datagrams were 60% of the bytes towards the clients. Liveness reports kept their rate.

**Attempt.** In `7f06a6d`, a link measured how long its output waited for TCP's acknowledgment. If two links were slow, the client
limited its outstanding bytes and deferred resends, and replicas skipped liveness reports. That was undone, because an independent test
of the fixes, by a model, found faults on links that were not saturated:

- After packet loss, skipped reports made a client refuse orders on a healthy cluster.
- With a round trip of 70 to 80 ms, or after a cut of 0.3 s, a session got as little as one order per round trip, for 5 s or more.

Another attempt needs a floor for the limit, at most one reduction per round trip, a threshold that scales with the round trip, and a bound on skipped reports.

**Fix.** Only the probes back off on a slow path. A single firm's link that was congested in the last second therefore bypasses a stalled stream up to 256 ms later.

**Tests.** The two probe tests of `SingleFirmPathTest`. `test_saturated_client_link_carries_few_resends` and
`SaturatedNetwork.LongQueueCausesNoRefusal` are expected to fail.
