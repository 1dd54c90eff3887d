# Opening and fencing a session when one replica may lie

**Problem.** A new process must learn its slot's generation, fence its predecessor and find out what
that predecessor committed. Any one report may be false, a correct replica may lag, an earlier
process may have left an open with only some replicas, and another process may be opening too.

## Which generation to open

| Option | Result |
|---|---|
| Wait for two equal reports | A liar that stays silent, with one lagging replica, delays the open until the laggard catches up. |
| Highest report | A liar names generation 2^40 - 1. That open is never next, so the session never starts. |
| **Second highest report** | A correct replica has reached it, so the open is either next or already overtaken. Later reports correct a value that is too low. |

The open carries a nonce. Two acknowledgments with another digest mean that a competitor won, and the
session tries the next generation. If two replicas report the generation but the acknowledgments are
lost, it also tries the next: no order was sent yet, so the cost is one spare log entry.

Wrong guess: each new attempt reset the backoff. With one replica's acknowledgments 200 ms late and
another's withheld, the session can skip to the next generation before the second acknowledgment
arrives, for ever. Found in review; the backoff now survives attempts, and a test has that schedule.

## Being superseded

The obvious rule, to end on two `kSuperseded` notices, is wrong in both directions. A process that
attaches and dies before its open would end a healthy session, and a thawed predecessor that
reconnects would end its own successor. So a notice only starts a probe, and only two reports of a
higher committed generation end the session. The first probe after losing two replicas asks without
attaching, so that a thawed predecessor normally never takes the slot from its successor. The answers
carry the slot's history, which resolves the predecessor's outstanding orders.

## Choosing a session number

| Option | Result |
|---|---|
| A random number | Two processes collide one time in eight, and each used slot adds 14 KB of history to every checkpoint. |
| A slot that the table shows closed | Eight crashes leave no such slot, and two processes still race. |
| Ask replicas for a free slot | Three replicas can grant it to different processes, which needs another round of agreement. |
| **A byte-range lock on the key file** | No protocol, released by `kill -9`, and only holders of the key can interfere. It does not span hosts. |

None of the first three was built.
