# The routing map

## Problem

A market's partitions are independent logs, and a symbol must be able to move between them. If two partitions match one symbol on the same day,
its book is split, and no later repair makes those trades right. The logs have no common order, so no single entry can move a key.

These options were compared on paper. Nothing here was timed. `spec/routing.pml` checks the move and the close.

## How a move is logged

| Option | Result |
|---|---|
| The operator's usual command, once in each partition and independently | Rejected. If it reaches the new owner and misses the old one, both own the key after the close |
| A version per move, and the highest wins | Safe, but each key needs a list of pending moves, because partitions can be on different days |
| A compare-and-swap in the registry on a digest of the map | Safe, but it duplicates the command number, which already makes command n follow only command n - 1 |
| **All other partitions give the key up, durably, and then the new owner takes it; each command names its number** | Chosen. The registry only stores a list, and a close or another move in between fails the command |

An interruption leaves a key with no owner, never with two. The first version of the argument skipped a partition that had already given the key up.
That allows write skew: two operators each see that the other's target has given up the key, and both take it. So a move that is not in all logs is written to all.

## The close after an incomplete move

At first, such a close left the symbol without a partition for a day.

| Option | Result |
|---|---|
| The close completes the move | Rejected: the tables do not show which of two moves is the later one |
| The close names the digest of the moves that it applies | Rejected: a move that reaches one partition between the check and the close makes the partitions apply different sets, and then a key has two owners |
| Every close needs every partition | Rejected: one partition that is down would stop all closes |
| **The close compares the tables first. A partition that was down is given the table of those that have closed** | Chosen |

The model found two faults in my first withdrawal, both with two owners. It skipped the late partitions that already agreed, which is the write skew above. And it took the
latest day's table as the reference, although a partition in between may have been closed by itself with another one. The model also has the fault of `resume` that a tester found:
it ran in a partition that had not answered its check.

A `move-keys` that started between the check and the close could still leave a key without an owner, until [the replicas enforced the check](routing-enforcement.md).

## How a client gets the map

| Option | Result |
|---|---|
| A file in each bundle | Rejected: every move would need a copy to 600 firms before the open |
| Sessions that name their day, so that no order outlives its map | Rejected for the library, where it would end every session at each close. `submit --key` does this |
| The key in each order's header, checked by the replicas | Rejected: it adds bytes and a lookup to the commit path, and the engine would still have to check that the key is the order's symbol |
| **A paged query to two replicas, repeated when a session reports a later day; the engine rejects the rest** | Chosen. The commit path is unchanged |

A liar and a lagging replica can agree on an earlier day's map. The query therefore names the day that two replicas have reported to the session.

## Other choices

- The table is a sorted vector, because the ordering thread copies the registry after each command.
- `MarketClient` holds one unchanged `Client` per partition on a shared poller. A partition inside `Client` would have put a lookup into each of its passes.
- The gateway runs a process per partition. One process would share its password checks and connection limit with a partition that is down.
- `bench` draws no key per order. A Poisson process that is split by key equals independent Poisson processes with the partitions' shares.
