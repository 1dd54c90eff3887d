# What the fixes after 0.3.0 cost

Each figure is the p50 commit latency, in microseconds, of one `slotlog bench --duration 5` with 600 firms. Runs
alternated between the two commits on a 32-core virtual machine, after one warm-up each. All were verified, with no refusal.

| Workload | Commit | 0.3.0 (`2625519`) | That commit |
|---|---|---|---|
| 1.5M orders/s, shared memory | `e58a79e` | 14.0, 14.8, 17.8 | 13.4, 17.5, 17.3 |
| 1.5M orders/s, shared memory | `24b9f6d` | 553, 17.0, 17.8 | 50,070, 13.8, 13.0 |
| 0.5M orders/s, loopback network | `24b9f6d` | 146, 124, 102 | 121, 124, 138 |
| 1.5M orders/s, shared memory | `0747503` | 16.2, 14.9, 14.1 | 15.4, 14.9, 15.8 |
| 1.5M orders/s, shared memory | `7f06a6d` | 18.0, 15.0, 13.4 | 16.8, 15.2, 12.0 |
| 0.5M orders/s, loopback network | `7f06a6d` | 144, 134, 117 | 146, 121, 107 |
| 1.5M orders/s, loopback network | `7f06a6d` | 202, 181, 163 | 198, 153, 149 |
| 1.5M orders/s, shared memory | `d2a0332` | 17.5, 15.8, 17.0 | 17.8, 17.5, 16.5 |
| 1.5M orders/s, shared memory | `fd8ed57` | 14.4, 14.3, 13.1 | 14.9, 13.1, 13.2 |

In the first runs of the two rows of `24b9f6d`, the machine's cores waited for the host's for a total of 29 s (0.3.0) and 65 s,
against under 7 s in the other runs. Apart from those, the ranges of the two versions overlap.

A whole run on shared memory takes about 1 s longer. The cause was not investigated. Disk durability
[has a second sync](bugs/bug-damaged-last-sync-rolls-back.md), measured separately.
