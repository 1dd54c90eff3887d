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
[one liar cannot cause it](bug-one-offer-forces-installation.md).
