# When the log stops, and what it says

Independent tests found states in which two correct replicas did not commit, and others in which a stopped log accepted orders.
Each bug has a file in `bugs/`. This file has the choices between rules.

## The leader of a renewed pair

| Option | Result |
|---|---|
| Swap the roles if the leader is the suspect | Only the follower knows that. Once renewals are deferred, both members time out together, and the leader's request can win |
| Swap them at each renewal | Chosen. Both members derive the same view, and need no further state |

A renewal after a pause can give the lead to a replica whose clock is wrong. That costs one more renewal, at most 0.5 s.

## A pair that fails in each view

| Option | Result |
|---|---|
| Live only after its first order | Clients refuse orders while it is not live, so an idle pair would never become live |
| Not live after two failed views | Two pauses of an idle pair would cause refusals |
| Not live while a signed order from before its start is uncommitted | Chosen. Lanes already report that, and it ends by itself when the order commits |

The first pair after a failover is exempt, because in overload its inherited orders can take longer than the clients' 1 s.

## A full view without memory nodes

`is_answering()` notices dead nodes only after 6.5 s on a committing replica, so a check of it leaves the bug for that long. A member
therefore reads the registers when it has a reason to leave, and signs its request after two answers. That adds one round trip to the memory nodes, which
used to overlap the signatures. The simulator's bound of 10 ms still holds. A member that follows another's request does not read again.

While it waits, its heartbeat still says that it works. Otherwise the members would suspect each other after the stall, forever.

The first version lengthened the interval between reads with the time since the first one. It kept that time across failovers, and a second
failover within 0.5 s took 29 ms. The interval now depends only on `is_answering()`.

## A direct firm's waits

Only the waits at empty links add up over blocks. A sum of the time spent reading a backlog would retract after each pause of a busy follower.

## What stays a limit

| Case | Why |
|---|---|
| A client that is [not polled](remaining-losses.md#a-client-that-is-not-polled-during-a-halt) during `halt` commits an order after `resume` | Dropping it needs a new generation, because a liar may hold a signed resend. That would end the sessions and give unknown outcomes whenever a host stalls during a halt, which `test_halt_under_load_is_one_position_for_all_firms` forbids. A session that names its `trading_day` commits nothing after the close |
| Silences towards two followers within five failure timeouts combine into a disconnect | A follower cannot tell a late cut from a liar's, and a shorter bound would replace correct leaders |
| A direct firm that equivocates costs one retraction | The leader proposes before any follower has compared versions. That is the purpose of direct proposals |
| Quorum readers need three equal logs after a power loss everywhere | [The examined rules](bugs/bug-power-loss-blocks-readers.md) can end a read early, or admit a rotated key |
