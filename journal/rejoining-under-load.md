# Rejoining under load

**Problem.** A replica that returned under the full load could stay excluded until the load ended, and checkpoints of 10,000 sessions changed the view with no fault.
The target is a full view within 10 s of the return, at 1.5M orders/s on both transports and at 3M/s on shared memory.

All runs are on 24 cores of a 32-vCPU virtual machine whose other cores compiled, with logs on tmpfs and without link-time optimization. Each is a single run unless it says otherwise.

## What a replica that is behind does with the firms' orders

A non-member gets back in step by holding the orders that arrive while it fetches the older ones. That works only within its standby window, which a busy session fills
in about 10 ms. Beyond it, every step made the lane slower than a member's, so the lag was stable.

| Option | Verdict |
|---|---|
| Read the firms' rings before the core's inputs | Not built. It holds more orders that the fetch will deliver first |
| Drop a batch that exceeds the window, in the lane | Not built. Quiet sessions' batches would still be held and unpacked, and the rate limit in front of the lane would still pause the link |
| Skip orders while a round of the fetch is long | Written, then replaced. A replica that waits for a table or a peer finishes no round |
| **Skip orders while the lower of the peers' reports is over 16,384 entries ahead** | Chosen. No liar can inflate that. After a pause of 0.3 s with 10,000 sessions at 2M/s, the view was full in 0.9 s instead of never |
| Reset only the slots that diverged | Kept. The reset had a fifth of the lanes' time. On the network at 1.5M/s, a replica that had caught up took 3 s to get in step before, and under 0.6 s after |

The simulator ran 1,500 seeds with a limit of 8 entries, and with an assertion after each reset that every slot's voted cursor equals its committed one.

## The heap

| Option | Verdict |
|---|---|
| Reuse the tables' buffers | Not built. It covers only that allocation |
| **`M_MMAP_MAX = 0`** | Chosen. 10,000 sessions at 2M/s had no view change, against one every 1.2 s |
| Reserve the heap for every configured firm | Rejected: 3.5 GB for 10,000 firms, whether or not they connect |
| **Reserve 16 times the stored table at a start** | Kept. A page fault costs 0.6 s per GB here, and 0.05 s on huge pages. Faults had half of a restart's 4.7 s |
