# The routing map

## Problem

A market's partitions are independent logs, and a symbol must be able to move between them. If two partitions match one symbol on the same day,
its book is split, and no later repair makes those trades right. The logs have no common order, so no single entry can move a key.

These options were compared on paper. Nothing here was timed, and the argument for the move is not machine-checked.

## How a move is logged

| Option | Result |
|---|---|
| The operator's usual command, once in each partition and independently | Rejected. If it reaches the new owner and misses the old one, both own the key after the close |
| A version per move, and the highest wins | Safe, but each key needs a list of pending moves, because partitions can be on different days |
| A compare-and-swap in the registry on a digest of the map | Safe, but it duplicates the command number, which already makes command n follow only command n - 1 |
| **All other partitions give the key up, durably, and then the new owner takes it; each command names its number** | Chosen. The registry only stores a list, and a close or another move in between fails the command |

An interruption leaves a key with no owner, never with two. The first version of the argument skipped a partition that had already given the key up.
That allows write skew: two operators each see that the other's target has given up the key, and both take it. So a move that is not in all logs is written to all.

The cost is that an operator who closes the day after an incomplete move has a symbol without a partition until the next close.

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
