# The replicas enforce one owner for each key

## Problem

Independent tests found eight ways to give a symbol two books. Each market-wide rule was checked by the command line before it acted, so an interruption, a second operator,
`recover` or an unreachable partition broke it. The [first model](routing-map.md) missed them: its reads were atomic, its second operator ran no `resume`, and no log went back.

The invariant is now that all partitions which trade have the same table. A log cannot see another one, so it can only require evidence that someone has looked.
The options were compared on paper and in `spec/routing.pml`. Nothing here was timed, and no change is on the commit path.

## A close and a resume

| Option | Result |
|---|---|
| `resume` always needs every partition | Rejected: one partition that is down would keep all others halted, also in a market that never moves a key |
| The close names the command number that its check saw | Not enough. A resume and a close pass their checks together, and each wins in one partition. The model's `no_confirmation` has that trace |
| A lock entry that forbids a resume and a move until the close | Rejected: an interrupted close would need another command to unlock, with the same race |
| **The replicas require a checked command while routing is unsettled. Its check first repeats the trading state in every partition, under the numbers that it has read** | Chosen. It needs no new action, and an interruption leaves nothing behind |

Routing is unsettled while a move is pending, or in a generation that has started halted. Any other close or resume changes no table, so it needs no other partition.

Two wrong guesses:

- I first repeated the state only in halted partitions. The reads are not atomic, so a partition that was read as open can be halted and closed by then (`confirm_only_halted`).
- I took `move-keys` for safe, because it already names its numbers. The model refuted that: a move back erases a pending move in one partition, which may then resume unchecked,
  while another applies the close. So a move also repeats the states if a close may be under way (`move_without_confirmation`).

## A new generation

| Option | Result |
|---|---|
| Run the nodes briefly and log a halt, as before | Rejected: it needs an operator's key that the log accepts, cannot work in a recovery across hosts, and an interruption skips it |
| The replicas derive a halt entry | Rejected: they would also need a rule that admits no order before it, and that rule alone suffices |
| **`cluster.toml` names the generation, and the replicas refuse orders until the log has a checked resume of it** | Chosen. `ClusterRecovery` writes it, which every path uses |

`promote` and `init --from-cluster` compare the copies, and the partitions that keep running, and omit the line if the tables are equal. So does `recover --partition`, in a directory from which it reaches the others.

## Costs

- After `recover` of all partitions, or across hosts, a market needs `slotlog resume`, and so every partition.
- A close or resume with unsettled routing logs one more command per partition, and waits for the disks once more. Any other command in between fails it.
- A new section of the registry, and so disk format 4.

## The model

With the earlier rules it fails: `unchecked_close`, `unchecked_resume` and `generation_trades`. "One owner per day" now counts only open partitions, because a late one passes the
days that it missed with the latest table, halted. It holds in 7.5 and 15.1 million states. Three variants of a move, and the bounds of four days and of two operators with three partitions, are gone. A partial or reordered move is now harmless, because no close applies it.

A test of this change found four more ways to two owners, all in what a new generation or a late partition took for current. Each has a file in `bugs/`.
Its random campaign hit none of them in 11 seeds, with 550 steps and 43,878 probe orders, although 0.4.0 fails its first three seeds. All came from reading.
That campaign paused partitions instead of cutting them off. With its nodes in network namespaces, it also drops the operators' requests, the replicas' answers, a partition's peer links or one host's packets,
for up to 4 s during the commands. Seeds 1 to 3 passed on `64adc867`, with 180 steps.

Two leads are closed by this. A halt that no disk has can be lost only with a new generation. A query without a minimum now needs current answers.
