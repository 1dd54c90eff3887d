# Refusals and retries on a slow but healthy cluster

## Refusals

An audit made a healthy cluster refuse orders in two ways: by stopping all processes of a host for 100 ms, and by
letting 2,000 firms fill their windows. There were four causes.

| Cause | Change |
|---|---|
| The grace period ran during the client's own pause, and the client resumed before the replicas | A gap of over 16 ms between passes counts as 8 ms, unless the replica's link has closed |
| After a pause of over 200 ms, an ingress thread that resumed first reported the ordering thread as stalled | It judges by the time at which its round was due |
| A liveness round visited two links per pass, so with 2,000 links and long passes it took longer than the grace period. Each change of liveness restarted it at the same end | A round is paced by time, takes up to half of the thread when it is late, and is not restarted |
| Under overload a view change took up to 450 ms, and the grace period grew only with the network's latency | A reported view change gets 1 s. This replaced the scaling by 24 times the lowest latency |

With the overload on four shared cores, the quiet firm still had 2 and 23 of 400 orders refused after the first three
changes. The second run's logs showed the view changes.

Giving a full grace period after each pause was rejected: a client that polls every 100 ms would never refuse. Giving
it once per report fails when stalls come back to back. The cost of the 1 s is that orders are unknown, not refused, for
that long when two replicas reach each other but no memory nodes. Silent or isolated replicas still cause refusals after 80 ms.

### Silence is not evidence

Over the network the same overload still refused 305 of 400 orders. The outcomes alternated: about 4 committed, which
is 80 ms, then 2 to 18 refused. So each replica's reports arrived every 120 to 440 ms. With two cores per replica, one
thread serves 2,000 sockets, a report costs a system call, and it waits in the same queue as the acknowledgments.
No pacing can promise 80 ms on a starved core, and the four changes above had each removed only one cause of silence.

| Option, not built | Why not |
|---|---|
| Send reports before acknowledgments | Takes the thread from orders, and does nothing about a TCP retransmission timeout of 200 ms |
| Scale the grace period with the observed gaps | The first long gap of an overload still refuses |
| A grace period of 1 s for everything | Two dead replicas would leave a second of orders unknown |

The client now separates evidence from silence. A closed link or a series of outage reports keeps the 80 ms. Silence
gets 1 s, unless the third replica confirms it: when two replicas are paused or lose power, the third reports that it
reaches no peer. One replica's outage report counts against its peers only while both are silent, so a liar or an
isolated replica cannot shorten one slow peer's timeout. The overload then refused 0 of 400 in three runs. The cost is
that a client that is cut off from two or three replicas accepts orders, up to its windows, for 1 s instead of 80 ms.

## Retries

A catch-up never finished when its peers took 4 ms per read. A seek takes about a dozen reads, the request timed out
after 23 ms, its late response was discarded, and the next request queued behind it. A fixed timeout is a livelock
wherever a retry discards the work in progress, so every retry was reviewed for that.

| Retry | Discards work | Change |
|---|---|---|
| Fetch request | Yes | The timeout doubles, and follows answered requests. One value serves both peers, so a liar cannot keep its own inflated |
| Wait for evidence with full staging memory | Yes, 256 MiB | Doubles |
| Position query | No, but each repeat queued a disk search every 1.5 ms | Doubles |
| Segment repair request | Yes, after four tries | Doubles with each change of the peer |
| A subscriber's new subscription after 1 s of silence | No: the replica keeps the block that it read. A backoff was built and removed, because with 1.2 s per read the first entry took 8 s either way | None |
| An engine's snapshot download below 1 MiB/s | Yes | The required rate halves |
| A dial that a quota refuses | No, but each costs the one listener thread a TLS handshake | Backs off to 2 s |
| Votes, echoes, view requests, register requests | No: late answers count, and the interval follows the failure timeout, which doubles | None |
| Checkpoint table, memory-node rejoin, operator commands, engine output streams | No: late answers count, and the rate is fixed and low | None |
| Local disk errors, the archive command, `accept` | No | None |
