# A client host's saturated link caused long waits and refusals

**Found by.** The campaign on separate machines. It repeats with four network namespaces on eight cores, and `tc tbf` in both directions of the client host's link.

**Symptom.** `record_load` offers 50,000 orders/s, with a `Client` per firm and default settings. Single runs:

| Firms | Link, queue | Code | Run | p50 | Longest wait | Refused | Rise of the view number |
|---|---|---|---|---|---|---|---|
| 100 | 50 Mbit/s, 100 ms | Before | 20 s | 4.1 s | Over 29 s | 112,258 | 201 |
| 100 | 50 Mbit/s, 100 ms | After | 20 s | 56 ms | 0.55 s | 0 | 0 |
| 600 | 200 Mbit/s, 100 ms | Before | 8 s | 295 ms | 11.6 s | 1 | 0 |
| 600 | 200 Mbit/s, 100 ms | After | 8 s | 94 ms | 0.51 s | 0 | 0 |

**Cause.** Delay increased the traffic. A session kept 64 KiB queued, and resent all of it at least once a second, behind the copy that had not left.
Each link took its slow stream for stalled, and sent a full-size probe every few milliseconds; datagrams were 60% of the bytes towards the clients. Liveness reports kept their rate.

**Fix.** A link measures how long its output waits for TCP's acknowledgment. If two links are slow, the client limits its outstanding bytes, and
it resends only what two links have delivered. One liar controls one link. Probes back off on a slow path, and reports of a live view are skipped there.

**Cost.** One `ioctl` per busy link every 4 ms in a client, and one per liveness report in a replica.
A single firm's link that was congested in the last second bypasses a stalled stream up to 256 ms later.

**Open.** With a queue of 1 s, the first burst makes the replicas silent for that long, and 11,429 orders were refused. A client cannot tell that from a partition.
The reports to 600 separate clients need about 115 Mbit/s at their full rate; before the fix, those clients did not open within 20 s at 50 Mbit/s.

**Tests.** `test_saturated_client_link_carries_few_resends` (the client sent 8.4 times its payload, and now 2 to 3.2 times), `SessionTest.ResendWaitsUntilThePreviousTransmissionIsDelivered`,
`CongestionWindowTest`, `DeliveryTrackerTest`, and the two probe tests of `SingleFirmPathTest`. `SaturatedNetwork.LongQueueCausesNoRefusal` is expected to fail.
