# The campaigns at their default rates, on a host that stalls

**Question.** Do `overload_campaign.py`, `load_campaign.py` and `promise_campaign.py` hold at their default rates with the present flow control?

**These runs do not answer it.** They had 24 vCPUs of a virtual machine whose other eight were saturated, and no link-time optimization. In most, the latency was already milliseconds before any fault.
A duration and its steal time can include another short test. The first four rows are of commit `64adc867`. No checker found a lost, repeated or reordered order in a run that finished.

| Case | Duration, s | Steal time, vCPU-s | Result |
|---|---|---|---|
| Overload without a fault, shared memory | 49 | 463 | Failed; its output was not kept |
| | 42 | 141 | Passed: a p50 of 20 us before, and 14 us a second after the backlog had drained. That took until 26.5 s, and later seconds had up to 1.6 ms |
| The same on the network | 58 | 137 | Failed: the p50 was 319 us before the overload, and the backlog outlasted the run |
| `load_campaign.py`: a killed replica, a paused one, crashed clients, two killed replicas; both durabilities | 97 | 98 | Two of eight passed. In the others, orders of up to five firms waited 1 to 3.6 s |
| `test_crashes` on the network, 500,000 orders/s, half of the firms with a `Client` each, in two processes | 60, 75 | 24, 138 | Did not finish in that time |
| The same in eight processes (chosen) | 37 | 51 | Finished, and failed: the two busiest firms waited up to 3.2 s |

**Why orders waited.** Before the fault, the p50 of `load_campaign.py` was 4 to 12 ms, and the busiest firms were already 0.2 to 3.6 s behind. The busiest firm's window [needs a round trip below 1.2 ms](recovery-after-stalls.md#method).
The campaign's replicas, engines, gateways and six spinning clients need more than 24 cores.

A network process with a `Client` per firm now gets 62,500 orders/s instead of 250,000. At 1.5M orders/s that would take 24 processes, so `promise_campaign.py` stays at a third of the rate there. `rejoin_campaign.py` has separate network clients at the full rate.

**Not run:** the overload with a fault, the other cases of both campaigns, `saturation_campaign.py`, and the adversary as a follower.
