# An engine's heap grew with its stored output

**Found by.** The memory check of a soak, run by a model.

**Symptom.** An engine grew 1.27 times, and was flat once its output had reached the retention limit.

**Cause.** The output thread kept a control block and part of a deque node per stored block. glibc served those small
requests from chunks that the thread had freed, which belong to the applying thread's heap. They pinned it: a walk of
that heap found 11.6 of 14.4 MB free, between 16,700 control blocks and 1,600 nodes.

**Fix.** The index holds only each block's location, in nodes of 3 KiB. The cache is searched by file offset.

**Tests.** `OutputHistoryTest.AStoredBlockKeepsOnlyItsLocationInMemory` fails with the fix reverted. It measures the
retained allocations, not the fragmentation that they cause.

Also `run_soak.py --rate 100000 --firms 50 --duration 1500 --fault-interval 10 --set idle_mode=sleep`, once each on
three cores of a busy host. The run before the fix grew 1.11 times, and so passed the limit of 1.25. The run after it
has no verdict: from minute 19 on, at a load average above 130, its rounds of load fell behind until they ran out of
session numbers. Its figures are medians of samples every 20 s.

| Engine 0, MiB | First quarter | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 94.5 | 99.9 | 110.1 | 111.0 |
| After | 93.1 | 94.1 | 94.8 | 95.1 |

At `06c5800`, `run_soak.py --rate 100000 --duration 1700 --fault-interval 10` committed 173 million orders through 142 faults on eight cores, with no
refusal or divergence. Engine 0 grew 1.02 times. The run failed two other checks: in the last quarter, from the moment at which other work began on its
cores, the median latency rose from 0.3 to 13 ms, and replica 0 grew from 884 to 1,124 MiB. The cause of that growth was not examined. An earlier run
at 150,000 orders/s, on shared cores, fell behind and ran out of session numbers.

The same command at `d88b14b`, with eight cores to itself, passed every check through 142 faults. Engine 0 grew 1.01 times, replica 0 stayed at 863 MiB,
and the longest gap between commits was 238 ms. No soak ran at the full rate.
