# Commands that an operator can repeat

## Problem

After a timeout an operator runs a command again. A second `close-day` closed a second day, and a second `send-message` logged its message twice.

## Design

A command commits only as the successor of the command that its operator last saw. That is a compare-and-swap, so the operator's program
can check "day N is open" or "this id is new" itself, and the replicas need no new admission rule. They only remember: `CommandHistory` has the index
of each close and of each message id. The first version kept the latest 4,096 ids, which would have logged an old one twice without a word. All are now kept, in one array because the ordering
thread copies the registry at each command, and a new id is refused beyond 100,000 (4.8 MB).

Certificates cover the registry's bytes, so replaying an old log must not fill the new sections. Only commands with a `subject` count, which no earlier
release wrote. An id takes the two unused 32-bit fields, nonce included. Two different ids among 100,000 collide with a probability of 5 x 10^-10, and a collision
between different messages is an error, not a lost message.

## Whether an order has followed the close

| Option | Result |
|---|---|
| Compare the committed index with the close's | Wrong. Ticks, engine records, and the closes of the day's sessions follow every close |
| Count the other entries in the registry | Rejected. Sessions' entries never reach the registry, and a new counter would change old tables |
| The operator reads the log | Rejected. It needs a subscriber's key, and the range may be trimmed |
| **The checkpointer's table has its last order's index** | Chosen. The sessions' histories determine it, so no format changes, and it is off the commit path |

That table trails the log, so the answer counts as current only once the table has reached the bound of the link's opening.

## A repeated halt or resume still logs an entry

Two current replicas can show that trading is halted, which was not possible when [that shortcut was removed](bugs/bug-halt-trusts-stale-answers.md). It is
still unsafe. A `resume` that timed out is signed for the next command number, and a liar or a slow link may hold it for any time. Only an entry with that
number makes it void. Asking the replicas whether they hold such a command does not find a liar's copy. So a repeated `halt` logs one entry instead of two, and
does not wait for the drain. A `resume` must log anyway after a close, because it begins a day that `close-day` can end.
