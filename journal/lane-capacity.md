# What limits the highest rate over shared memory

**Problem.** With three lanes the rate stops at 10 to 12M orders/s of 64 B, and at 1.2 to 1.5 GB/s of 4 KB orders. The targets are about 16M/s and 3.2 GB/s.

All figures are single runs on a 32-vCPU Intel Xeon virtual machine that ran other work, with 22 or 27 cores for the run and a build without link-time optimization.

## Finding the limit

My first guess was that the machine had too few cores, because a profile of a whole run showed 36 busy threads. Nine of them verify the log after the run, so that guess was wrong.

Lane 0 is the limit. It has the busiest firm, and so 42% of the Zipf workload. Its orders wait while those of the other lanes do not:

| Offered, 64 B | Committed, M/s | p50, us | p99, ms |
|---|---|---|---|
| 8M/s | 7.99 | 51 | 4.4 |
| 10M/s | 9.37 | 163 | 101 |
| 12M/s | 9.82 | 293 | 350 |

| Share of the saturated lane 0 | 64 B | 4 KB |
|---|---|---|
| SHA-256 of the block | 34% | 48% |
| Applying the commit, with the history | 11% | 2% |
| Copies | 6% | 14% |
| Reading and checking the ring | 8% | 9% |
| The three walks at the arrival | 14% | 1% |
| Voting | 5% | 1% |

With a share of 42%, SHA-256 at 1.2 GB/s alone caps the cluster at 33M/s of 64 B and at 2.8 GB/s. New tmpfs pages cap a writer at 2.2 to 2.7 GB/s. So the 4 KB target is above the roofline of this machine.

## Options

| Option | Result |
|---|---|
| A block's digest as a hash of its chunks' hashes, with the multi-buffer SHA-256 of Intel's IPsec library | Measured by itself, below. At most a fifth of a lane, only for blocks above 16 KiB and only with AVX-512, for a second form of digest on disk. Not built |
| BLAKE3 | Debian 12 has no C library for it |
| A hashing thread per lane, woken only for large blocks | Up to 1.5 and 1.9 times a lane's capacity. Nine more threads, where an overload already runs 26 on 32 cores. Not built |
| Six lanes on three threads | The busiest thread would have 38% instead of 42%. Not built |
| A mapping from firms to lanes that suits Zipf shares by id | It would fit only this workload. Rejected |

| GB/s, best of 300, with chunks of 1 KiB | 4 KiB | 8 KiB | 16 KiB | 64 KiB |
|---|---|---|---|---|
| OpenSSL, one stream | 1.18 | 1.20 | 1.13 | 1.22 |
| Two streams with the SHA instructions | 1.39 | 1.28 | 1.37 | 1.49 |
| Sixteen streams with AVX-512 | 0.64 | 1.12 | 1.98 | 1.98 |

The ordering thread [now takes part of the hashing](hashing-on-the-core.md), and [a later entry](shared-memory-targets.md) has the attempts at each target.

An operator who needs a higher rate can set `lane_count`, or use partitions.
