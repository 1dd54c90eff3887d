# Structure of the consensus core

Problem: one body of code must run under a seeded simulator and on a thread that has about 170 ns
per order at 6M orders/s.

## Where order bytes live

A vote asserts that the order bytes are in the write-ahead buffer. Three layouts were compared on
paper; only the last was built.

| Option | Ordering thread per order | Problem |
|---|---|---|
| Ingress threads append to one shared circular arena | descriptor only | one order that never commits pins the arena, and any firm can send one |
| Per-session pages with reference counts | descriptor only | 4,800 slots x a full window exceeds the buffer, so it needs quotas; the writer, subscribers and restart must gather records from pages |
| The core copies the payload on arrival, and into a self-contained record on its vote | two copies, the second from cache | the ordering thread's memory bandwidth bounds 4 KB traffic |

The third makes a batch record the same bytes in the buffer, in segments, and on the way to peers and
subscribers, and lets the simulator's store be a map.

## Pending orders

A fixed window of full entries per session is 32 KB x 600, and each order would touch two cold cache
lines. Entries and payloads come from last-in first-out pools instead, so the few dozen in flight stay
in the cache, and a session has only a ring of pointers. That was not enough under a backlog; see
`commit-path-speed.md`.

## Replica signatures are synchronous

The core signs and verifies replica statements on the ordering thread; only clients' signatures go
to a worker. Asynchronous signing would add a pending state to every step of the view change. The
default pair path signs nothing, and a view change needs two signatures and two or three
verifications per replica, while no order can commit anyway. What remains is a liar's ability to burn
the thread: requests are verified only when they would be acted on, and one invalid signature
suspends verification for its sender for 200 ms.

That was wrong for the signed path. Each round blocked the ordering thread for 110 us, the orders that
queued meanwhile lengthened the next round, and the median was 500-1,100 us at 1.5M orders/s. Its
signatures now run on a thread of their own (424-475 us), and memory nodes spin through a whole round
(202-305 us). Two runs before that last change refused orders; the cause was not found, and eight runs
after it did not. View changes still sign synchronously.

## Echoes name their view

The usual rule is that a peer's reconnection voids its echoes. A restarted replica never resumes its
view, so tagging echoes with the view gives the same effect without an input from the link layer.

## Timers run on a clock that omits own pauses

First idea: on detecting a pause, give every timer a fresh grace period. A replica that is paused
often would then never suspect anyone. Instead each pass advances the timers' clock by at most an
eighth of the timeout past the deadline that the core asked for.

## Catch-up stages in private memory

Batches arrive oldest first, and a trusted digest vouches only for the last. Writing them to the
circular buffer as they come would let a lying source fill it behind one pinned batch. With one live
peer and a gap larger than the buffer, nothing vouches for any prefix that fits; two-signature
checkpoints fill that role. A backward walk over batch headers would too, but needs a second kind of
fetch.

At first a replica caught up at 1.6-2.2M orders/s, so under the standard load it never arrived. Hashing
took 38% of its ordering thread. The log service's thread now hashes fetched orders, requests may last
8 ms, and a replica that is far behind no longer buffers proposals: 2.2-3.3M orders/s together. A larger
request budget alone changed nothing. While it was behind, a brief stall of one member also made the
other choose it as a partner, and commits stopped until that view change timed out; a far-behind peer
is now passed over for 100 ms.

## Full views come only from pair views

A cold start forms a pair and readmits the third replica 4 ms later. That costs one extra view change
per start and leaves one way into a full view to test.

## A liar that alternates pairs

"Prefer the pair that failed least recently" is not enough alone: the liar L, paired with B, asks A
for a pair; A prefers B, but B ignores the non-member; A times out and takes L. So A forwards L's
signed request to B, which proves that B's view is over.

## Findings of the first review

A review against the protocol rules, before the core had run, found no fork but eight ways to stall:
a commit report with the right number and a wrong digest; a fetch source that trickles; a readmission
request for a far view, which lifted one replica's requests out of its peer's range; a batch number
that wrapped a bound; signed orders starved by other clients' load, or by their stuck echoes, until
the censorship timer fired; votes released during a view change; and an inflated report that kept a
non-member polling. All but the fetch rate were one-rule fixes. For that, `fetch_source` measures each
peer, so a liar keeps the role only by serving about as fast as the correct one.
