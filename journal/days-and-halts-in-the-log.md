# A session's day and an order's halt

## Problem

A session's last day was a message beside the log. Each replica kept its own copy, resends had to sign it, and a login was dated by
socket times and by when each replica had committed the close. During a halt the gateway discarded orders by the same kind of
dating, so a cancel got no answer and its order filled after the resume.

## The day

An open may name its day. The replicas admit it only in that day, and drop it at the close, so the table needs one bit per slot:
a session has expired if it named a day and its open precedes the latest close. The replicas then derive its close, as for a suspended firm.

The bit is a second entry type and not a payload field, because lanes apply committed entries without their payloads. We first planned
to store the day's number per slot; admission makes it redundant.

This deleted `SessionDay`, `SessionTimes`, the signed last day, the halt queries and their rate limit, the codec's trailing fields, and five methods of `Client`.

## The halt

An order's digest must not depend on the halt, because the client compares it. So the reader has to derive the kind from the order's index.

| Option | Result |
|---|---|
| Readers track `halt` and `resume`, and the replica tells a stream its initial state from a list of intervals in the registry | Rejected. `close-day` runs during a halt, so every day's archive begins inside one. Its reader has no table and no earlier entry, and would print halted orders as ordinary ones. Extracts, the standby and the offline replay would each need the state too |
| A flag in the batch header that the chain does not cover | Rejected. A liar could flip it in a fetched batch |
| **A flag in the batch header, which selects the chain's domain byte** | Chosen |

A command ends its batch, and no cut follows an uncommitted command, so the flag is a function of the batch's first index. Order and block digests
do not cover it. It takes the high byte of `block_count`, which was always 0, so stored batches keep their bytes.

Wrong guess: each member could derive the flag, so a proposal would not need it. That is safe, but the simulator's checker and the adversary
compute a proposal's position from the message alone, and 10 of 113 seeds failed. The proposal carries it, and a member refuses a false one.

## When halted orders are admitted

Latching the engines' declaration at `halt` would make the rule depend on commands alone. But engines are replaced overnight, during
a halt, and a build that does not answer halted orders would then get them for hours. So the rule follows the ledger. A declaration suspends no lane,
so orders that the replicas already hold can still commit after it.
