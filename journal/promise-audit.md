# The promises of 0.4, and what checks them

## Problem

The last audit preceded batches, the datagram transport, the sharded gateway, spares and partitions. A model that wrote none of the product
listed the promises from the requirements and the manual, read the checkers, and repeated the reproduction scripts of earlier testers.

The record under load had these gaps:

| Gap | Consequence |
|---|---|
| It ran only on shared memory, with a short retention and a random durability | The datagram transport and the default settings never met the standard workload under faults |
| The engines answered only one gateway user, with 500 orders per second | No `OutputReader` was recorded. The check of that user's answers was only that their indexes rise, so a skipped answer to an earlier connection passed |
| `record_load` stored an outcome under its `user_data` | A repeated or reordered outcome, the likely fault of a batch acknowledgment, overwrote the record and passed |
| It had no command, spare, recovery or standby | Their tests run at a few thousand orders per second, when batches hardly form |

## Promises that the record checks

`tests/cluster/promise_campaign.py` checks each in every case that can violate it. The last column is the violation in `harness/load_checker.py`.

| Promise | Source | Check |
|---|---|---|
| An acknowledged order is at its index, and survives one crash, wipe, pause or liar | guarantees P1 | loss |
| All correct replicas deliver one sequence with no gap or duplicate; timestamps never decrease | P2 | divergence, gap, duplicate, timestamp |
| A session's orders commit in order, and an order acknowledged before another was sent precedes it | P2 | reordering |
| Only bytes that the firm sent are delivered | P3 | forgery |
| Nothing commits with two replicas down; refusals end within 1 s of a full view | P4 | quorum, unavailability |
| A refused order never commits, and an unknown one at most once | guarantees | refusal, duplicate |
| No single fault causes a refusal, or delays any firm's order by 1 s | guarantees | unavailability, starvation |
| Each accepted order gets one outcome, with consecutive sequences and its `user_data` | client | `record_load` exits |
| An engine applies exactly the log, also through snapshots, wipes and on a spare | engine | engine, divergence |
| A stream delivers a firm's messages once and in order, with their index and day, and a later reader gets the same | engine | output, day |
| A gateway user resumes at its sequence, also at another gateway and after a crash | gateway | output |
| No order of a connection commits after the user's next login, or outside of the login's day; End of Session follows the day's last message | gateway | login, day, output |
| No order follows a halt or its firm's suspension; other firms are served; a command is at the index that it prints | trading day, administration | halt, suspension, unavailability |
| A spare takes a lost host's seats with no operator and no refusal, and then tolerates a second fault | membership | all of the above |
| `recover` and a failover keep what the standby reported as durable, deliver no void order, and serve the earlier output unchanged | P5, standby | loss, forgery, output |
| A partition that stops delays no other; a close and a halt reach each partition | partitions | starvation, day, halt |

## Promises that it does not check

| Promises | What checks them |
|---|---|
| Torn, stale and forged slots are refused and attributed; links are authenticated and bounded | Unit tests, fuzzers, `test_adversary.py`, the reproduction scripts |
| Every other behavior of the adversary; disk durability; retention; a wrong clock; a rolled-back disk | `load_campaign.py` and `fault_campaign.py` |
| Network partitions, and a crash at each step of a promotion | `spare_campaign.py`, `test_network_faults.py`, at low rates |
| Subscribers, `tail --quorum` | `fault_campaign.py`, at low rates |
| `resolve_order()`, rate limits, key rotation, disconnect entries, timers, archives, extracts, `verify`, exit statuses, the C and Python libraries, upgrades | The cluster tests that `docs/guarantees.md` lists, and the reproduction scripts |
| `MarketClient` and moved keys; durable readers; market data; gateway TLS and access kinds | Only their authors' cluster tests |
| The bounds in milliseconds on a failover, and all rates and latencies | The simulator and the benchmarks |
| The loss of unsynced disk writes | The simulator and `harness/disks.py`. The campaign's power loss removes only shared memory |
| A session or a stream beyond 2^32 messages | Nothing. The soak starts only indexes and batch numbers there |
| RDMA and `AF_XDP` under faults at the full rate | Nothing |

## Results

The host had a load average of 60 to 130 on 32 cores, so most runs used 15,000 or 20,000 orders per second and a latency bound of 20 s.

| Run | Result |
|---|---|
| `promise_campaign.py`, all 14 cases, at the low rates | No violation |
| `test_trading_day` on shared memory at 1.5M orders/s, on 26 reserved cores, bound 1 s | No violation; the longest commit took 0.21 s |
| `test_crashes` on the network at 500,000 orders/s, on 26 reserved cores, bound 1 s | No violation in 3.4 million orders; outside of the outage the longest commit took 38 ms |
| `fault_campaign.py`, 16 cases; `spare_campaign.py`, 41 cases, with only the liars about batches | All pass, at 300 orders/s per firm |
| The soak for 60 s with two partitions, 10,000 orders/s and each kind of fault, across index and batch 2^32 | No failure. Each control engine's memory still grew by about 0.6 MB/s, so only a long run shows whether it levels off |

Four earlier cases with the bound of 1 s reported delays, two of them with refusals and in the same second in separate clusters, so the host stalled. In one, two of 600
firms learned of their commits 1.1 s after the full view that ended an outage. That was not repeated or explained.

The first network case ran at 1.5M orders/s with half of the firms on a `Client` each, and fell 14 s behind: such a process sent about 80,000 orders
per second of its 250,000. The network cases now share links, and run at a third of the rate.

## Reproduction scripts

There are 203, one for each bug that a tester found in an earlier release. 168 passed unchanged.

| Failures | Class | Action |
|---|---|---|
| 2 | A product bug: [an engine waited silently](bugs/bug-engine-waits-silently-for-its-replica.md) | Fixed |
| 28 | They relied on an interface that 0.4 changes: the wire version, internal classes, `restore`, `close-day --day`, the minimal status, the Python package of 0.2.0 | Adapted copies pass |
| 2 | They needed a build of 0.2.0 | Pass with it |
| 1 | Obsolete: gateway users are no longer files | None |
| 2 | Timing on the overloaded host | One passes on reserved cores. `pair_leader_pause` saw a failure timeout of 61 ms there, against its bound of 60 |

Seven that passed did so without reaching their trigger, because a handshake, a start or an option was refused earlier or a build was missing. Their adapted copies pass too.

A wrong guess: one script reported 9,182 acknowledged orders in no archive. It read the archives with a `tail --archive` that now needs
`--ignore-later-recoveries`, and ignored the exit status.
