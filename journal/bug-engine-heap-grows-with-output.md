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
