# The CPU of an idle partition

**Problem.** An idle partition with three engines and a client used 0.11 to 0.16 cores. A profile is flat: each wake-up costs 30 to 60 us on a virtual machine, mostly in cache misses.
So only their number matters. These are four partitions on a shared 32-vCPU machine, on shared memory, from `schedstat` over 3 s.

| Threads of one partition | Runs/s before | After | Thousandths of a core before | After | Change |
|---|---|---|---|---|---|
| `ordering` | 829 | 651 | 50 | 31 | The engines' ledger queries are rare |
| `engine-snapshot` | 564 | 30 | 25 | 1.3 | After 0.5 s without an entry or other work, it ticks every 250 ms instead of 10. A snapshot or a new link wakes it |
| `membership` | 406 | 121 | 18 | 3.7 | A cluster's nodes tick at the same wall time, and one wake-up reads all of a tick's messages |
| `config-reader` | 208 | 50 | 6.3 | 1.8 | An engine checks its links' keys with one look at the file |
| The engines' applying threads | 274 | 278 | 12 | 10 | |
| The client | 189 | 186 | 7.3 | 6.2 | |
| All others | 630 | 795 | 24 | 21 | A memory node's yields count as runs |
| Total | 3,098 | 2,111 | 142 | 75 | |

The columns after are from two partitions. My first idle test counted the peers' heartbeats as work, so the engine never became idle.

**What stands in the way.** The rest are the timers behind promises. A client refuses orders 80 ms after an outage, so each replica reports to it every 20 ms, and it checks every 4 ms. The replicas ping
each other every 40 ms, which wakes each 125 times per second. An engine proves every 50 ms that it is current, and a login waits for that. On the network, each lone datagram also causes a probe and its answer, which
doubles the ordering threads' wake-ups.

| Option | Result |
|---|---|
| Reports to a client every 200 ms | Rejected on paper. One liar's outage reports would stand uncontradicted for the grace period, and the client would refuse orders |
| Pings every 200 ms on an idle log | Not built. An outage that begins in silence would reach the clients 0.3 s later |
| Round all long sleeps up to a common grid | Rejected on paper. The failure detector would count the rounding as a pause of its thread |
