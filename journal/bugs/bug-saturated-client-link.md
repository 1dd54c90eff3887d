# A client host's saturated link caused long waits and refusals

**Found by.** The campaign on separate machines. It repeats with four network namespaces, and `tc tbf` in both directions of the client host's link.

**Symptom.** `record_load` offers 50,000 orders/s from 100 firms with a `Client` each, through 50 Mbit/s with a queue of 100 ms.
That is about six times the link's capacity. Single runs with the default timeouts, on a busy machine:

| Code | Run | Committed | p50 | Longest wait | Refused | Rise of the view number |
|---|---|---|---|---|---|---|
| Before | 12 s | 28,319 | 4.8 s | Over 21 s; 19,451 were unresolved 12 s after the run | 4,627 | 385 |
| After | 12 s | 103,041 | 2.5 s | 14.7 s | 0 | 63 |
| After | 25 s | 196,701 | 2.5 s | 14.8 s | 0 | 168 |

**Cause.** Delay increased the traffic. A session kept 64 KiB queued, and resent all of it at least once a second, behind the copy that had not left.
Each link took its slow stream for stalled, and sent a full-size probe every few milliseconds.

**Fix.** At a resend timeout, the session notes the end of each link's output. It resends once two links have transmitted up to there, and omits
the third until that has too. So one liar defers nothing, and neither does the later output of other sessions. First sends and reports are not limited.
The probes back off on a slow path, so a single firm's link that was congested in the last second bypasses a stalled stream up to 256 ms later.

**Open.** A [congestion window](../flow-control.md#saturated-links) now shortens the queue from the first late commit on. Until then the full windows queue in the sockets: 100 firms have about 25 MB, which takes 4 s at that rate. If a member's link is behind the
other two, an order waits for up to about three such queues, and the member can be replaced for its missing echoes.

**Failed attempt.** `7f06a6d` limited the outstanding bytes while TCP's acknowledgments were 50 ms late, and skipped liveness reports. The longest wait was
0.55 s, with the excess waiting in the application. An independent test of the fixes, by a model, found faults on links that were not saturated: refusals after
packet loss, and one order per round trip after a cut of 0.3 s or with a round trip of 70 ms. A limit on first sends needs a floor, at most one reduction
per round trip, and a threshold that scales with the round trip.

**Tests.** `test_saturated_client_link_carries_few_resends` (6.4 to 7.5 bytes per byte of payload and replica before, 2.5 to 3.0 after), `SendBacklogTest`, and the two probe tests of
`SingleFirmPathTest`. Mutations show that the unit tests fail without the fixes. `SaturatedNetwork.ResendsDoNotAccumulateOnAClientsLinks` and `UnequalSharesOfAClientsLinkKeepTheView` pass, and
`LongQueueCausesNoRefusal` is expected to fail. For its first second, a sudden delay of 1 s gives a client [the same inputs as an outage](../inherent-limits.md#silence-cannot-cause-refusals-within-80-ms).

**Long cuts.** After a cut of 1.3 s at 1,000 orders/s, some order waited over 450 ms longer in 8 of 20 cuts with this fix, and in 6 of 20 before it.
Probing a stalled stream for 4 s instead of 1 s, at least every 100 ms, gave 17 of 60. A larger sample showed [a regression](bug-deferred-resend-prolongs-outage.md), so the probes now last 3 s.
