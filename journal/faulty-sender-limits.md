# Limiting a faulty firm or peer

## Problem

Rings never block their writer, so a faulty sender can offer unlimited work. A fixed rate limit does
not fit: the busiest firm of the standard workload sends over 200,000 orders per second.

## Firms

Telling new orders from repeats by sequence number fails, because a flood of rising sequences looks
new. Instead every order costs a token and every commit refunds two, so useless work is bounded by
useful work. A recovering replica acknowledges nothing and would never hold the busy firm's orders,
so it does not limit them. Dropping a record still costs its copy, so dropped and unreadable records
are charged to the firm, and the offending link is not read while the firm is in debt.

## Peers

The first version treated a peer like a firm: over budget, its link was skipped for 200 us or more.
That was wrong twice. A flooding member was throttled but still answered within the adaptive
timeout, so it stayed in the view and every commit waited for it. And a non-member's flood was read
at a cost to every pass. Now a flood of malformed messages pauses the peer for four timeouts, which
excludes it, and all records of a non-member count as waste. The two were not measured apart.

`bench/adversary/measure_adversary.py --rate 500000`, on 32 otherwise idle vCPUs, shared memory,
journal on disk. The adversary starts as the leader. Each figure is one run's p50 in microseconds,
one second after the trigger; the versions alternated.

| Behavior | Before | After |
|---|---|---|
| `large-record-flood` | 188,744; 17,924; 126,878; 82,313; 1,155; 77,595 | 47; 38; 20; 27; 21 |
| `malformed-messages` | 27; 23; 22 | 18; 17 |
| `half-written-slots` | 17; 17; 18 | 12; 20 |
| `random-slots` | 43; 48; 29 | 51; 38 |
| `equivocate` | 22; 15; 54 | 33; 26 |
| `ring-flood` | 28; 28; 35; 24; 963; 938 | 19; 1,073; 954; 1,860; 20 |
| `obstruct-catch-up` | 565; 25; 22; 406; 21; 22 | 24; 11; 586; 18; 165 |

One more run of the new version timed out in `bench` after 60 s, and five runs of either version
failed verification (`obstruct-catch-up` and `ring-flood`). The script did not print the replica at
fault. It then also verified the adversary's own log, which these behaviors probably starve. It now
kills the adversary first, and all 18 later runs verified.

## Still open

The slow runs in the last two rows are mostly full views. A member that floods well-formed messages,
or is just slow by about 1 ms, stays inside the timeout, and the core does not always replace it.
Limiting a member's well-formed records needs a bound on what a correct member sends under overload,
where echoes flow although nothing commits.

## Found by the adversary

- A member's forged `Committed` with the right batch number hid from the non-member that a second
  report was missing. It never asked the memory nodes, and stayed behind for good.
- A liar that let the third replica be readmitted and then stalled the view change doubled the
  timeout each time (66, 133, 266, 531 ms without commits). A commit now caps the backoff.
