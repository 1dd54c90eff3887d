# A start claims its epoch with a counter and a nonce

## Problem

A start chose a random epoch in a range of 2^19, and five rules corrected that choice: a raise to the range's base,
conditional raises in spare bits of the request counter, the completion of a predecessor's raise, a seal as a second
witness, and separate halves for intact and wiped starts. Tests that were expected to fail showed what remained:

| Case | Entry |
|---|---|
| Two starts drew one epoch, and both ran | [two-copies-share-an-epoch](bugs/bug-two-copies-share-an-epoch.md) |
| A third process's base hid a replacement | [erased-epoch-hides-replacement](bugs/bug-erased-epoch-hides-replacement.md) |
| A node refused a running replica until it restarted. After a liar, 5 of 7 runs on real processes showed it | [memory-node-refuses-successor](bugs/bug-memory-node-refuses-successor.md) |
| A paused start fenced its replacement after the memory nodes had restarted | [paused-start-fences-replacement](bugs/bug-paused-start-fences-replacement.md) |
| A partial raise looked like another process's epoch | [partial-raise-blocks-start](bugs/bug-partial-raise-blocks-start.md) |

The common cause was that one number served as a promise and as the record of a completed start.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| The register holds `(counter, nonce)`, and an intact start adds exactly 1 | Safe, and the first design. But the buffer must store the nonce, a start must complete its predecessor's raise, and a running replica cannot pass a liar's counter |
| The same, and the owner may jump while it owns a node | A rejoining node copies the jump over a replacement's epoch. Repairing that brings conditional raises back |
| A node lowers its counter if both others show one owner | Its earlier answer may already count in a quorum. It would have to rejoin, and a liar could make it do so constantly |
| A node serves the running process without changing its counter | The liar's counter stays for ever, and the next start with one node down is recovering |
| Two phases, as in Paxos: claim `(counter, nonce)`, store the counter, raise it as the epoch | Chosen |

Two grants make a counter one process's own, so no replica file stores a nonce, and none changed its format. A claim alone
harms nobody: an interrupted start needs no completion, and a running replica can repeat both phases to pass any counter.
A start takes three round trips and one write of `data/state`; before, it took at least five and two.

## Which of two processes continues

Safety does not depend on this. A process that has stored an epoch yields to a higher one on two nodes. One that was
paused before its first read has no epoch, so only time can order it.

| Option | Verdict |
|---|---|
| Each process states its wall time | One wrong replica clock fences every successor |
| The owner's periodic reads state its age | After a restart of the nodes, the paused process can be first. Waiting for the owner delays every wiped start |
| The node stores the owner's start on its own wall clock | Chosen. A forward step only loses the protection. A backward step fences a recovering start only if two nodes' clocks pass the stored time while that process starts |

The start time comes from the claim and not from the raise: a killed predecessor's raise may arrive after its successor has started.

## What we got wrong

- We first counted any node with the new epoch as raised. A rejoining node can copy a lower epoch beneath a higher claim,
  and then two processes are intact. The variant `COUNT_RAISE_BELOW_CLAIM` shows it.
- A start took its two grants from any nodes. A delayed read states too low an age, so a stale answer outvoted the fresh one that
  showed the replacement. It now waits for grants that show no later process, while two such answers exist.
- We expected that judging a shutdown record by the disk's epoch would stay harmless. Without the range's base, in which
  nobody voted, the model violates `intact_state_is_current`. The code never did that.

## Costs

- A running replica that takes a new epoch blocks its ordering thread for one write of `data/state`.
- If a node rejoins before the replica has passed a liar's epoch, two nodes hold that epoch, and the replica is fenced. That needs
  about 2 s in which the liar's node has just returned and another is blank. The blank node must copy the highest epoch, because a start may have had only it and
  that node, and the replica cannot tell the result from a replacement. `BlankNodeThatCopiesALiarsEpochDoesNotSupersedeTheSuccessor` is expected to fail.
- The migration does not complete a start of the earlier scheme that was killed between its two raises. That replica is recovering once.
- A start whose monotonic clock stood still during its pause still fences its replacement, and is then recovering.
