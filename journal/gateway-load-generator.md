# A load generator for the gateway that does not measure itself

## Problem

The first generator queued every due order, then sent on all connections with output, then read all that had input. With four threads at 1.5M orders/s a pass took
milliseconds: a prototype's gateway that answered in 18 us was reported at 2 ms. The generator reported no lag, so nothing showed that.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where it lives | Behind the client generator's `submit`, with a flush per pass. That would count the wait for the flush as the system's time | A generator of its own that shares the threads, the workload and the report |
| When an order is made | At its scheduled time, or just before its connection's `send` | Just before the `send`, the earliest connection first, with a poll after four sends. All waiting then counts as lag |
| The lag of reading | The time since the previous poll, which is only a bound | The kernel's receive timestamp. It is that of the last segment of a read, so it is too low when segments coalesce |
| Stages | Timestamps in the payload, as in the prototype. Two engines' answers must be equal, and a payload must be verifiable | The log's timestamp and the engines' sampled times, joined with sampled orders after the run |
| Verification | The echo alone | Also the replicas' logs. A firm learns neither its session nor its indexes over SoupBinTCP, so they are read from two replicas |
| Other releases | Linking their client | `gateway_benchmark` needs only addresses and passwords |

Adding 600 users took 40 ms each, mostly the wait for two disks, and then a sleep of 5 ms before the first look at the result. The benchmark skips the first, and the sleep now doubles from 0.2 ms:
1.8 ms per user.

## Figures

600 firms, 64 B, one gateway, the loopback network, on a 32-vCPU machine that was running other tests. p50 in us, one run each.

| System | Rate | Threads | Answer | Lag before the send | Lag of reading |
|---|---|---|---|---|---|
| `6403a968` | 0.1M/s | 2 | 326 | 0 | 9 |
| The first sharded gateway | 0.1M/s | 2 | 330 | 0.4 | 12 |
| The same | 0.1M/s | 4 | 305 | 0.3 | 8.5 |
| The same, which answered 0.55M/s | 1.5M/s | 8 | overload | 5.5 | 11 |

**Wrong guess:** that the release's 320 us at 0.1M/s were the generator's too. At that rate they are the system's. The default is one thread per 25,000 orders/s, since four threads had less lag than two.
