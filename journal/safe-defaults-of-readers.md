# Safe defaults of the gateway, the publisher and subscribers

## Problem

A review of the documented limits, by a model, found five defaults that lose or leak data, each with a safe mode that nobody had to choose.

| Default through 0.4.0 | Harm | Now | The old behavior |
|---|---|---|---|
| The gateway and the publisher send output before a disk has it | After a power loss on two replicas, firms hold void fills, and neither protocol can retract one | Durable | `--no-durable` |
| A `Subscriber` reads replica 0 | A liar there delivers false entries | A quorum | `replica = 0` |
| A changed gateway user keeps its connection | A removed user trades on, and a moved one trades twice | The connection ends | `--keep-connection`, for a password or `--allow` only |
| The publisher prefers `subscriber-0` | A host that faces outsiders gets a key that reads all orders | A reader's key, which `init` creates | `--subscriber 0` |
| The publisher answers requests on a free port | Forged sources reflect 29 MB/s | Only with `--request-port` | `--request-port 0` |

A `Client`'s acknowledgment stays in memory, and so does an `OutputReader`: their APIs report what a recovery made void.
The C API has no default replica, so only its documentation changed.

## Ending a changed user's connection

| Option | Why not |
|---|---|
| The log implies a disconnection at every change | Replaying an earlier release's log would give another registry, and so other checkpoint digests |
| Only changes that restrict the user | It needs a rule for comparing networks and access, and a wrong rule fails open |
| The replicas close the user's session at the change | It would be exact, but adds a rule to the commit path. Suspending the firm already does that |
| A gateway submits only while it has a recent answer from the replicas | Orders would wait for a query that is off the commit path |
| The command sets the existing flag, and waits for the gateways' reports | Chosen |

Without the wait, an order on the old connection could commit for 200 ms after the command had returned. Each gateway now reports the last
disconnection that its order stages have applied. The first version ignored a gateway that had been silent for 3 s. An independent test
showed that a gateway without the rotated key is silent too, so the command now fails for one, unless an option says that it has stopped.
Skipping those whose last report had no user failed the same test: the login came after that report.
An order stage that notices a pause of 1 s holds its orders until the next query has ended, at most about 200 ms later.
It cannot wait for an answer, because a gateway without the current gateway key gets none, and must keep its connections.
A gateway that can submit orders but not query the replicas therefore keeps a removed user's connection, and the command says so.
A new user's entry has no flag, because a starting gateway reads every disconnection with a query of its own.

## Costs

- A quorum takes three times the log's bandwidth, and needs two replicas. It needs the network addresses of all three.
- A durable service's output stops while two disks stall, or one beside a failed replica.
- A change of a known user takes up to 200 ms longer. After a gateway's crash it needs `--ignore-unreachable-gateways`, until that gateway restarts or an hour has passed.

The publisher's latency over an `OutputReader` without `is_durable`, from `bench/cluster/measure_market_data.py --rate 20000` with and without
`--no-durable`, alternately. All processes shared 4 cores and used shared memory, and the log was on a virtual disk. Other work kept the 32-core host at a load of 56,
and steal time was 0.5 s over all cores in 30 s. So only the medians mean anything. The consumer checked all 40,000 messages of each run.

| Mode | Added p50, three runs (us) | Added p99 (us) |
|---|---|---|
| Durable | 1,110; 1,086; 949 | 10,246; 11,934; 10,613 |
| `--no-durable` | 304; 18; 57 | 9,866; 4,352; 6,072 |

So the default adds about 1 ms on that disk.

The gateway's cost, from `slotlog bench --interface gateway --transport network --size 64 --duration 10`, with 0.4.0 (`9ad83eb4`, not durable) and `3337be71` alternately, on an
otherwise idle 32-vCPU AMD EPYC virtual machine. Steal time was 0.2 to 1.4 s over all cores in each round of 76 s. Every run was verified. The three logs share one device.

| Rate, log device | Release | Answer p50 (us) | Answer p99 (us) | Generator lag p50 (us) |
|---|---|---|---|---|
| 0.1M/s, virtual disk with ext4 | 0.4.0 | 167; 192; 185 | 379; 490; 457 | 0.3; 0.4; 0.4 |
| | Durable | 1,188; 1,221; 1,172 | 2,703; 2,540; 3,195 | 0.4; 0.4; 0.3 |
| 1.5M/s, that disk | 0.4.0 | 692; 848; 864 | 2,179; 4,882; 2,769 | 214; 232; 249 |
| | Durable | 2,769; 2,802; 2,671 | 12,386; 19,268; 15,139 | 171; 189; 214 |
| 1.5M/s, tmpfs | 0.4.0 | 733; 807; 946 | 2,376; 3,097; 3,588 | 206; 251; 222 |
| | Durable | 1,155; 1,139; 1,188 | 7,832; 8,847; 6,259 | 226; 243; 237 |

So it adds 1 ms at a low rate and 2 ms at the full one, which it holds. The standard commit on shared memory, in the same rounds with the logs on tmpfs, is unchanged:
a p50 of 10.7, 12.1 and 12.6 us with 0.4.0, and 10.6, 11.2 and 11.8 us now; a p99 of 77, 95 and 91 us, against 70, 85 and 91.
