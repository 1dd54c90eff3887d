# Each adversary behavior as the leader, at 1.5M orders/s

`bench/adversary/measure_adversary.py --role leader` on commit `c7c36c8b` without link-time optimization: shared memory, 24 vCPUs, logs on tmpfs, one run of 1.8 s per behavior, in groups of ten.
No run of the 80 refused an order or failed its verification. The follower's role was not run.

| Steal time of the group | Runs | Met every target | Missed |
|---|---|---|---|
| Under 3 vCPU-s | 40 | 31 | Nine missed the median of 20 us, all without a view change. No gap exceeded 16.4 ms |
| 18 and 53 vCPU-s | 20 | 17, and one relative to its earlier median | The median: `trickle-catch-up` (97 us) and `bad-checksum` (24 us) |
| 94 vCPU-s | 10 | 1 | Eight had gaps of 25 to 87 ms. Four had a median near or above 1 ms before the trigger |
| 65 vCPU-s: those nine again, and `trickle-catch-up` | 10 | 4 | Gaps of 47 to 83 ms: `withhold-votes`, `false-timestamps`, `view-request-spam`, `fail-after-readmission`. The median: `false-commits`, `trickle-catch-up` |

The nine of the first row: `false-first-echoes`, `false-acknowledgments`, `false-batch-acknowledgments`, `claim-early-commits`, `withhold-acknowledgments`, `misreport-commits`, `retract-always`
and `split-batches` had 20 to 26 us, and `false-batch-echoes` 56 us. These liars stay in the view. We did not separate the adversary's own cost from the product's.

The long gaps are about one or two failure timeouts of a host that [withholds cycles](../docs/internals/liveness.md#timeouts), and those groups lost 6 to 9% of theirs.
