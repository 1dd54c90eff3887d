# A node's links resumed at different times after an outage

**Symptom.** In a campaign of random faults, one host's MTU was 300 for 4.5 s. Half a second after its repair, another host lost its address
for 2 s. Orders waited 1.4 and 2.6 s in two runs. No order was lost or refused.

**What was found.** That delay did not recur in over a dozen runs of the same faults on a busier machine, so its cause is inferred. Every run
did show this state in `ss -ti` at the end of the outage: up to 240 KB of a lane's blocks in a TCP socket in exponential backoff,
while links between the same hosts used datagrams and resumed at once. After an outage of 2 s, TCP next transmits at 3 s.

| Cause | Fix |
|---|---|
| Links with long packets had reconnected at the small MTU, and tested their path only once a second | Every 64 ms, except for single firms |
| When a test passed, datagrams started behind the slots that TCP held, and the reader waited for those | The send window starts at the peer's acknowledgment, and repairs the rest as a gap |
| A link whose handshake met a queue of over 1 ms kept TLS for good | The kernel's least round trip is read again at each heartbeat |
| A lane that had reconnected at a smaller MTU was bundled into the ordering link's larger datagrams | Only links with one datagram size share a bundle |

The second fix also covers slots that the ring overwrote while TLS was behind. The peer used to wait for them, as nothing announced the skip.

Those fixes [left the delay](bug-fetch-waits-for-a-lost-request.md), whose cause lay elsewhere.

**Tests.** `SlotsThatAStalledStreamHoldsAreRepeated`, `SlotsThatWereOverwrittenBeforeTheTestPassedAreSkipped`,
`PathThatDropsLargeDatagrams...` and `ALinkThatConnectedAtAnotherMtuIsNotBundled` failed before. The third cause has no test, because it needs a
delaying router. Behind one, a cluster that started with a round trip of 3 ms opened no link's UDP socket after the delay had ended, and now does.

The `network` fixture of the cluster tests skipped on any error of `ip` or `nft`. It now skips only if the kernel refuses the first namespace.
