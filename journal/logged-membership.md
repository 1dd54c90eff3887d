# The membership is in the log, and spares take lost seats

## The problem

After the loss of a host, an operator ran about 12 steps and sent `cluster.toml` to every node and firm. Until then one more fault stopped
the exchange. The procedure was also safe only if the old host was really stopped, which nobody can know of a partitioned one.

## The fork that "stop it first" hid

`replace-node` retired the key in the log, saw both peers in a pair view *V*, and declared the old key's signatures invalid above *V*. A correct old holder
that is only partitioned can still seal a view above *V* with a lying peer, because the memory nodes accept it. The correct peer then takes that seal for a
forgery, and continues *V* with the liar. This was found on paper, and `spec/check 'membership/finish_without_fence'` reproduces it. It was not run on real processes.

| Option | Result |
|---|---|
| The old holder stops when it commits its own retirement | Rejected on paper. It commits a view's start position as a whole, and can acknowledge batches beyond the retirement that only one memory node matched |
| One entry that names *V* | Rejected on paper. The entry can commit in a later view that has the old holder |
| One entry, and *V* in the signed certificate only | Rejected on paper. Two certificates of one change could then name different views |
| Two entries, with a fence on two memory nodes between them | Chosen |

The first entry, `begin_replica`, retires the key and names the next holder. Each memory node that learns of it closes that key's links, saves that
promise in its state, and reports the seal in the old holder's register. The second, `finish_replica`, names *V*, which must be at or above the seals
of two such reports. The model needs each part: without the fence, the seal, the second node, the node epochs or the fence in a rejoin, the old key starts a view above *V*.

Since the replicas derive the second entry, an operator's command is one entry, and its interruption leaves nothing half done. That deleted the operator's
`ExclusionMonitor`, the second command for the engine's key, and the copying of files.

## Who decides on a promotion

| Option | Result |
|---|---|
| The spare collects signed statements of silence, and submits them | Rejected on paper. Statements can be kept and used after the host has returned |
| A new kind of derived entry in the lanes | Not needed. A command without a signature reuses the forwarding, the censorship timer and the numbering, and no lane code changed |
| Each replica derives the command from its own observations and the memory nodes' reports | Chosen. A replica submits it only once its partner reports the same digest, because a refused command causes a view change |

The observations use links and a thread of their own, which live as long as the process. So a replica that replays a long log, or whose disk hangs, keeps its
seat, and so does a liar that prevents full views. Silence counts only while a node hears a quorum. Otherwise the first two hosts to reconnect after an
outage of the whole network would replace the third.

A node never reports its own failure to get replaced. A full or failing disk is common to all hosts often enough that it could use up the spares.

## How clients follow

| Option | Result |
|---|---|
| A permanent link per client process and replica | Rejected on paper: 1,800 more links for 600 firms, for an event that is rare |
| A number in each protocol's messages | Rejected on paper: three protocols, and each needs the fetch anyway |
| The shared `Connector` reports failures, and one thread per process then asks the replicas | Chosen. It also asks every 20 s, because a retired liar can keep its links open |

A failed handshake with an unknown key was a permanent refusal. It now is one only after that thread has asked.

## Where the changes are stored

Rewriting `cluster.toml` on every host fails for read-only directories and loses comments. Each change is one immutable file in `DIR/membership`, which
proves itself by its signatures, so processes that share a directory need no lock. A command that saves `cluster.toml` includes the changes, so that
a host that starts from that file can serve them to a client that has an older one.

Two protections of the manual procedure stay, because a directory can still be restored from a backup. A replica marks its peers' former keys in its
manifest, and a memory node compares replica keys at a rejoin. Both now fetch what is missing.

A memory node that lags could clear a valid certificate of the new key at a raise. So a register write names how many changes its signatures need.
The first version named the writer's latest change, which would have delayed the signed path by up to 200 ms at each one. It names the latest
`begin_replica` that has been finished, which two memory nodes are known to have.

## Measurements

With `spare_timeout_us` at 3 s, under 1.5M orders/s on shared memory and tmpfs, on 32 vCPUs that other tests shared: 8.5 s from the kill of a host to three
copies of the history, with no refused order (one run). Logging and certifying the three changes is a small part of that, in rounds of 200 ms.

The 67 behaviors of the adversary, 30 crashes at six steps, six partitions and one outage of the whole network passed at their first run on real processes.
