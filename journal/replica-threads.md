# The replica's threads and queues

## Problem

One thread that polls 600 rings, hashes and orders reached 12-17 us at 1.5M orders/s in the design
skeleton, and a cache line takes 100-350 ns between cores here. The core has no I/O, so the wiring
decides what can delay it: hashing, signatures, disk reads, bulk data and link set-up.

The choices below were made by counting cache misses. Only those with figures were measured against
an alternative.

## Queues between stages

| Option | Misses beyond the message's own lines | Verdict |
|---|---|---|
| Shared head index (Boost's `spsc_queue`) | One, before the message can be loaded | Only for handing over links |
| The producer clears the next header | One at the end of each drain, to see that the queue is empty | No |
| The consumer clears what it read | The consumer writes every line | No |
| A lap bit in the header | None, but old payload bytes, which a firm chooses, can look like a header | Chosen, with a fix |

The fix: the producer remembers which cells last held the middle of a message, and clears only such
a cell before the consumer can poll it. Most orders fit one cell, so this is rare.

## Two links per pair of replicas

A link belongs to one thread. With one link per peer, the ordering thread would copy every catch-up
response, and over TLS encrypt it too. Links in one direction each would need no rule for who dials,
but TCP could then not piggyback acknowledgments. So the lower id dials the consensus link and the
higher id the log link, and the acceptor knows a link's purpose from the two ids.

With 16 MiB rings a replica pre-faulted 128 MiB, and its first view came about 100 ms after its
start. With 4 and 8 MiB, a killed replica was a member again 53 ms after its threads started (two
restarts). Both were taken on a loaded machine. Most of that is probably still page faults; rings
allocated ahead of the handshake were not tried.

## Session routing

A slot's owner is one atomic word that all stages read. The first design sent a message to the
ingress thread that lost a slot. That is unnecessary: the loser finds out on its next order, or in
its next liveness round.

An `Attach` with another firm's signature pauses its link until the verifier answers. Queueing
attachments and reading on would drop the orders behind them, which the client sends without
waiting. The cost is about 0.1 ms per session when a gateway connects.

## Wrong guesses

- Heartbeats were first excluded from the work count so that an idle thread would sleep. The idle
  strategy's spin credit made that unnecessary.
- The first failures under ThreadSanitizer looked like hung replicas. They were `slotlog status`
  running OpenSSL's exit handler while its dialer thread was in a handshake.
