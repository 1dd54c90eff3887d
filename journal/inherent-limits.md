# Limits that no fix removes

Each loses data or breaks a promise. A model checked the arguments on paper; none is machine-checked. Each holds
only under the premise that it names.

## A power loss on two replicas loses acknowledged orders

With one replica down, an acknowledged order is on the other two only. It survives their power loss only if one of them
wrote it to stable storage before the acknowledgment. A sync takes [111 to 147 us](disk-durability.md) on the measured disks, and
the median commit must take under 20 us. So no protocol meets both on that hardware. In a full view the third replica has the order,
but it may be the liar, so the cluster cannot continue on its word without an operator.

The premise is the hardware. Independent power avoids the fault, and `durability = "disk"` gives up the latency.

## Two liars fork the log

To survive the crash of replica C, a client must accept an order on the word of A and B. If both lie, they can send it
the same messages as in a run in which C has crashed and order X has index 1, and send a second client those of a run in which
order Y has. Neither client can tell its run from the correct one, so both accept. Signatures do not help, because A and B have
their keys. A restored machine image has forgotten its votes, and so acts as one of the liars.

The premise is that replicas are a client's only witnesses. The limit does not hold for every protocol, as `guarantees.md` claimed: the
memory nodes are trusted, so they could fix each position and confirm it to each client. That is another protocol, with memory
nodes in every commit, links from each client to them and a proof of inclusion per order. It was not built.

A lying host with a replica and a memory node breaks the trust model itself. Separate hosts for the memory nodes remove that case.

## Losing a site loses orders, and the old site is not fenced

An order survives its site only if it reached the other before its acknowledgment. Light in fiber travels 200 m per microsecond,
so a round trip of 20 us reaches 2 km, with no time left for the protocol.

The second site cannot tell a lost first site from a partition. It may safely take over only if the first stops by itself once it is
cut off, which takes a lease. A lease from the second site makes the standby's failure stop the exchange, so it needs a third site.
Fencing is therefore impossible only with two sites, and possible with a component that does not exist. The operator must stop the old nodes.

## Timestamps cannot follow a step of all clocks at once

Compare two runs in which all clocks read a day more from time T. In the first they were a day behind and are corrected. In the
second they were right, and return after a second. Until then every replica sees the same in both, so an order gets the
same timestamp, which is wrong by a day in one of them. A protocol can only choose the run, and how long to wait.
Waiting is wrong for 60 s. Following is wrong for over a day, for the next reason.

If the log is ahead by D when the clocks are corrected, a right timestamp would be lower than the last one, which a client has accepted
and whose timers the engines have fired. Since timestamps never decrease, the error lasts at least D, and that only if log time
stands still, so that [no order expires](log-time.md). If log time loses the fraction f of real time, the error lasts D / f, and
every duration is wrong by f meanwhile. No f makes both errors small; the code has 1/64.

The premises are that the hosts' clocks are the only source of time, and that timestamps never decrease. The two cases of
`test_timestamps_follow_a_correction_of_all_clocks` therefore cannot pass together with
`test_brief_jump_of_all_clocks_does_not_reach_the_log` and `test_log_that_is_ahead_of_all_clocks_keeps_advancing`.

## Retention leaves a gap in a replica that was away

The cluster must commit while one replica is away, for any duration, and disks are finite. So the other two eventually delete
entries that the third never received, or refuse orders because of one fault. No peer can then supply those entries.

The premise is that the replicas' disks are the only source; an archive can still hold the entries. What the code must
ensure is that the gap is an error and never a skip (`test_subscriber_behind_the_log_gets_an_error`), and that
[one liar cannot cause it](bugs/bug-one-offer-forces-installation.md).

## One engine's files prove nothing

Let engines B and C have no files, and let the log be trimmed. In one run A is correct and offers the true snapshot. In another
A lies, and offers the snapshot that other trimmed entries would have produced. B and C can tell the runs apart only by something that
A cannot produce: another engine's signature. If they accept in the first run, they accept in the second, and then all three send
false output. So they wait in both. The same holds for a segment of output.

| Case | Why there is no second signature |
|---|---|
| B and C have new keys | A key is replaced because its holder may be faulty. That holder and A are two liars who never ran at the same time, which the cluster must survive. A signature has no trusted date |
| Output that no peer had signed: 0.3.0 stored it, or the peers failed first | They can no longer compute it |

The premise is that the signatures are not in the log, whose order would date them. Release 0.4 [logs them](certified-engine-files.md), so this now holds only for
output of earlier releases that one engine has.

The last legacy index has the same two runs if only A has files of 0.2.0, even with the whole log: each index gives a valid replay.
So B and C wait for an operator, also when A is correct.

## A log of 0.2.0 does not show whether 0.3.0 replayed it

Release 0.3.0 logged nothing when it replayed entries of 0.2.0 by its own rules. Take one cluster whose engines it ran, and one whose
engines it never ran, with no later entry. Their firms got different output. After the loss of all engines' files the two have the same bytes,
so any rule reproduces at most one of the outputs. So the engines wait for an operator in both, and also in a cluster of 0.2.0 that
starts its first engine.

## A new rate limit does not bind accepted orders

A session without a limit accepts 256 orders at once. Let a limit of 10 per second commit while they are in transit. If the replicas
charge them, either the last one waits 23 s, or the firm may send nothing for that long. The first makes `submit` report accepted orders as
unknown after 10 s, and the second stops a correct firm. If the replicas do not charge them, a modified client gets the same 256,
because its messages equal those of a correct client that was paused or has not heard of the limit.

The strict form of `Administration.ReplicasEnforceTheRateLimitWithoutAViewChange` was that run: a correct client whose
notices are lost. The premise is that `submit()` accepts an order without asking a replica. The firm gains only what it could have sent just
before the command.

## Silence cannot cause refusals within 80 ms

Take two runs in which a client hears nothing for 200 ms. In one, all replicas have lost power. In the other, one lost packet per link
waits for TCP's retransmission timeout, or [overloaded replicas](stalls-and-retries.md#silence-is-not-evidence) report late. The client has the
same inputs, so it refuses in both or in neither. Refusing breaks the promise that the cluster works with at most one faulty replica.
Accepting leaves orders unknown, and never orders them differently. A view change is the same case: until it ends, no replica
knows whether the memory nodes are slow or gone.

So is a client's own pause. After it, two silent replicas may be dead, or may have been paused with the client's host. The third's
outage reports do not decide it, because that replica may lie. Only time for which the client runs is evidence, and a client that
polls rarely observes little of it. The bounds of 1 s and of 8 ms per pause are choices; the premise is that a correct replica's report can take over 80 ms.

With evidence, the bound holds. `Restart.ClientsRefuseOrdersWhileTwoReplicasAreDown` requires one grace period with no closed link, at each
phase of the reports. It had failed because the simulated replica, unlike the real one, reported the end of a view change only
with its next periodic report. On an idle log the third replica needs 80 ms longer to find its peers silent.

## An isolated wiped replica accepts a rotated operator key

A wiped replica that reaches no peer knows only its `cluster.toml`. Its inputs are the same whether or not the log has
rotated an operator key of that file. It must answer a valid key, or `status` could not report that two replicas are recovering,
so it answers the rotated one. That key gets only the minimal status: the replica's state, and why it does not serve.

The premise is that the host has the file from before the rotation. The argument extends to a replica that is catching up
from one peer, or beside a liar: one peer's claim of a rotation may be a lie. It does not cover one that reaches two correct peers. That
replica could ask them about the key, and would have to withhold its status until both had answered or a timeout had passed. This was not built: it needs a
new message between replicas, for which a replica of 0.3.0 would exclude the sender.

## An order just before a resume can trade

Take a run in which an order reaches the gateway just before the resume commits, and one in which it arrives just after `resume` has
returned, while the replicas' reports are in transit. The gateway receives the same messages at the same times in both. It must submit the
second order, so it submits the first.

The premise is that `resume` does not wait for the gateways. Release 0.3.0 chose the other error, and discarded both orders. Since 0.4
[the order's index decides](gateway-sessions.md), and its answer says which side of the resume it was on.
