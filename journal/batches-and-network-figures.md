# The figures of batches and the datagram transport

**Problem.** The entries on [batches](order-batches.md), [the transport](datagram-transport.md) and [the gateway](sharded-gateway.md) rank options by single runs on machines
that ran other work. These runs measure the result with default settings.

## Method

`6403a968` and `6ce6e4a9` ran alternately, three rounds each and with no warm-up, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Its host had other tenants. Both were
built with the `release` preset, and the logs were on tmpfs. A round ran each row once. [performance.md](../docs/performance.md) and
[performance-interfaces.md](../docs/performance-interfaces.md) have the commands. Every run was verified, had no refused or unknown order, and is listed here.

| Per round | `6403a968` | `6ce6e4a9`, with five more rows |
|---|---|---|
| Steal time, vCPU-seconds | 0.62, 0.20, 7.60 | 0.48, 1.33, 0.42 |
| Wall time, s | 69, 65, 72 | 78, 78, 78 |

The third round of `6403a968` had the most steal time, and its worst figure in most rows. It widens the baseline's ranges.

## All runs

Each cell lists rounds 1, 2 and 3. Orders on the network have 64 B unless stated. The lag is the generator's p50.

| Row | Commit | Committed, M/s | p50, us | p99, us | p99.9, us | Lag, us |
|---|---|---|---|---|---|---|
| Standard | `6403a968` | 1.501, 1.501, 1.501 | 13.5, 12.2, 18.6 | 2245, 1319, 4145 | 7832, 4817, 11993 | 0.1, 0.1, 0.2 |
| Standard | `6ce6e4a9` | 1.501, 1.501, 1.501 | 10.2, 11.3, 11.3 | 78, 100, 97 | 257, 1139, 494 | 0.1, 0.1, 0.1 |
| A client per firm | `6403a968` | 1.502, 1.502, 1.502 | 12.1, 13.1, 23.2 | 5669, 1630, 5145 | 11469, 5472, 8847 | 0.2, 0.2, 0.8 |
| A client per firm | `6ce6e4a9` | 1.502, 1.502, 1.502 | 15.4, 14.5, 17.8 | 4424, 1319, 1044 | 11993, 5800, 4751 | 0.2, 0.2, 0.3 |
| 5M/s of the mix | `6403a968` | 4.392, 4.290, 3.838 | 444, 725, 1073 | 362807, 429916, 616563 | 379585, 450888, 641729 | 4.4, 4.5, 20.4 |
| 5M/s of the mix | `6ce6e4a9` | 5.001, 5.001, 5.001 | 18.8, 19.3, 21.6 | 1778, 5669, 5079 | 12124, 8716, 9896 | 0.3, 0.3, 0.3 |
| 10M/s of 64 B | `6403a968` | 5.424, 5.412, 4.735 | 250610, 225444, 358613 | 1115685, 1097526, 1299427 | 1132462, 1097526, 1299427 | 50070, 33423, 84410 |
| 10M/s of 64 B | `6ce6e4a9` | 9.999, 9.999, 9.999 | 36.1, 50.9, 63.2 | 8454, 15008, 5800 | 15008, 23462, 11731 | 0.2, 0.2, 0.3 |
| 20M/s of 64 B | `6403a968` | 5.551, 5.352, 4.941 | 308281, 333447, 350224 | 775946, 817889, 901775 | 775946, 817889, 910164 | 46400, 60555, 106431 |
| 20M/s of 64 B | `6ce6e4a9` | 10.286, 11.544, 12.142 | 80216, 34865, 52691 | 337641, 278921, 299893 | 341836, 278921, 303143 | 13697, 13435, 13828 |
| 20M/s of 64 B, a client per firm | `6403a968` | 5.186, 5.088, 4.749 | 346030, 329253, 400556 | 851444, 868221, 952107 | 856471, 876610, 960496 | 131596, 162529, 132645 |
| 20M/s of 64 B, a client per firm | `6ce6e4a9` | 6.694, 7.127, 7.368 | 267387, 238027, 233832 | 624951, 574620, 517997 | 624951, 574620, 517997 | 139461, 111673, 56361 |
| 0.6M/s of 4 KB | `6403a968` | 0.297, 0.355, 0.289 | 9765, 9110, 5931 | 541065, 497025, 591397 | 541065, 497025, 597832 | 1.3, 0.7, 0.3 |
| 0.6M/s of 4 KB | `6ce6e4a9` | 0.361, 0.350, 0.336 | 4817, 11469, 32899 | 459276, 513802, 505414 | 467665, 521211, 509608 | 0.0, 0.0, 0.1 |
| Network, 0.1M/s | `6403a968` | 0.100, 0.100, 0.100 | 68.1, 66.0, 94.7 | 3162, 3621, 3785 | 4358, 7504, 7635 | 1.5, 1.3, 1.6 |
| Network, 0.1M/s | `6ce6e4a9` | 0.100, 0.100, 0.100 | 70.1, 75.3, 72.2 | 228, 2966, 2007 | 1532, 4293, 4293 | 1.4, 1.5, 1.4 |
| Network, 1.5M/s | `6403a968` | 1.499, 1.499, 1.499 | 140.3, 136.2, 166.9 | 8225, 10027, 3129 | 19530, 14090, 7242 | 4.2, 4.2, 5.9 |
| Network, 1.5M/s | `6ce6e4a9` | 1.499, 1.499, 1.499 | 119.3, 132.1, 118.3 | 465, 11731, 297 | 1745, 19530, 954 | 2.5, 2.3, 2.3 |
| Network, 10M/s | `6403a968` | 3.512, 3.603, 3.376 | 254804, 225444, 254804 | 549454, 530579, 583008 | 554535, 532937, 588925 | 43254, 52167, 68682 |
| Network, 10M/s | `6ce6e4a9` | 6.422, 6.434, 6.717 | 58458, 42205, 67633 | 196084, 198181, 173015 | 196084, 200278, 175112 | 5866, 14221, 35914 |
| Network, 20,000/s of 4 KB | `6403a968` | 0.020, 0.020, 0.020 | 113.2, 93.7, 144.4 | 449, 301, 791 | 1303, 741, 1925 | 5.4, 3.5, 6.0 |
| Network, 20,000/s of 4 KB | `6ce6e4a9` | 0.020, 0.020, 0.020 | 95.7, 95.7, 90.6 | 251, 220, 237 | 668, 362, 514 | 3.2, 2.9, 2.8 |
| Network, 1.5M/s, a client per firm | `6403a968` | 0.747, 1.485, 0.806 | 173015, 2933, 10027 | 666894, 28180, 599785 | 683672, 49545, 616563 | 305.2, 73.2, 169.0 |
| Network, 1.5M/s, a client per firm | `6ce6e4a9` | 1.488, 1.486, 1.487 | 2900, 2769, 2605 | 22675, 15139, 31850 | 42205, 34341, 69730 | 65.3, 72.2, 68.1 |
| Answer, 0.1M/s | `6ce6e4a9` | 0.100, 0.100, 0.100 | 142.3, 156.7, 138.2 | 2212, 2114, 2277 | 5341, 6062, 4620 | 2.1, 2.4, 2.1 |
| Answer, 1.5M/s | `6ce6e4a9` | 1.499, 1.499, 1.499 | 257.0, 228.4, 224.3 | 19530, 10158, 12517 | 22413, 14615, 16581 | 13.1, 17.0, 15.7 |
| Answer with `AF_XDP`, 0.1M/s | `6ce6e4a9` | 0.100, 0.100, 0.100 | 123.4, 136.2, 121.3 | 1368, 1712, 1499 | 3981, 4227, 5603 | 0.7, 0.7, 4.0 |
| Gateway, 0.1M/s | `6ce6e4a9` | 0.100, 0.100, 0.100 | 403.5, 497.7, 428.0 | 6980, 6783, 6390 | 11207, 12911, 10813 | 1.8, 0.4, 0.5 |
| Gateway, 1.5M/s | `6ce6e4a9` | 0.835, 0.785, 0.765 | 522191, 583008, 658506 | 1451229, 1484784, 1568670 | 1468006, 1484784, 1585102 | 58.1, 113.2, 91.6 |

| `measure_commit_path.py`, us | `6403a968` | `6ce6e4a9` |
|---|---|---|
| `replica-down`: p50 | 12.6, 14.0, 15.9 | 11.8, 13.1, 12.0 |
| `replica-down`: p99 | 3031, 4948, 9765 | 89, 104, 1434 |
| `replica-down`: lag | 0.12, 0.07, 0.11 | 0.06, 0.08, 0.06 |
| `burst`: p99 of the median 10 ms | 151703, 129499, 165495 | 6717, 22413, 50856 |
| `burst`: p99 of the worst 10 ms | 160432, 131578, 173015 | 7897, 34865, 65798 |

| p50 from the scheduled time to a stage, us | `commit` | `log` | `engine` | `socket` | Lag of reading |
|---|---|---|---|---|---|
| Answer, 0.1M/s | 124, 134, 118 | | 125, 138, 124 | | |
| Answer, 1.5M/s | 177, 169, 163 | | 185, 171, 157 | | |
| Answer with `AF_XDP`, 0.1M/s | 105, 112, 108 | | 109, 119, 107 | | |
| Gateway, 0.1M/s | | 151, 171, 177 | 264, 342, 309 | 375, 481, 412 | 14, 12, 12 |
| Gateway, 1.5M/s | | 517997, 574620, 658506 | 509608, 574620, 650117 | 522191, 583008, 658506 | 17, 20, 17 |

## What they show

- The clear gains are the throughput of small orders, 2.2 times over shared memory and 1.8 times on the network, and the standard workload's p99.
- The p50 is 0.84 of the baseline's for the standard workload and 0.85 on the network. The ranges do not overlap, but both differences are smaller than the baseline's range.
- The p50 is higher than the baseline's with a client per firm, and on the network at 0.1M/s. That holds in both rounds in which the baseline had little steal time.
- The commit is slower when engines run: 124 against 72 us at 0.1M/s, and 169 against 119 us at 1.5M/s. The cause was not profiled.
- One gateway does not answer 1.5M/s with the default of four lanes, on cores that it shares with the cluster, the engines and the generator.
- In the overloads of 64 B the generator lags by 6 to 160 ms, so it may be part of those limits.

**Not measured here:** runs of 5 s at 10M/s and of 4 KB orders, the highest rate without a backlog, the highest rate with a replica down, small orders beside large ones, the first orders
after silence, the first 10 ms, disk durability, packet loss, the standard mix on the network, `AF_XDP` at 1.5M/s, 10,000 gateway users, the baseline's gateway, and Aeron Cluster.

## Figures that these replace

The runs of 0.2 to 1 s alternated with `587a8ef`. A figure is the median of three, with their range. The targets are those of that time.

Commit `349353f`. The host stole under 0.7 vCPU-seconds from each run of it, and up to 1.2 from one of `587a8ef`.

| Measure | Command | `587a8ef` | `349353f` | Target |
|---|---|---|---|---|
| p50, µs | `--duration 3` | 18.0 (17.5-18.6) | 14.4 (14.3-17.0) | Half: missed |
| p99, ms | The same | 2.1 (0.3-3.5) | 1.9 (0.7-2.5) | 0.1: missed |
| p99.9, ms | The same | 7.6 (4.0-11.5) | 6.3 (4.1-8.8) | 0.5: missed |
| p50 with a client per firm, µs | `--client-per-firm` | | 14.7 (13.6-15.0) | Half: missed |
| p50 at 3M/s, µs | `--size 64 --rate 3000000` | 95 (53-187) | 23 (22-23) | 20 at 10M/s: missed |
| Highest rate, M/s | `--size 64 --rate 12000000` | 3.5 (3.3-3.7) | 5.0 (4.8-5.0) | 15: missed |
| 4 KB orders, GB/s | `--size 4096 --rate 600000` | 1.2 (1.2-1.3) | 1.1 (1.1-1.1) | 4: missed |
| p99 with bursts of 8M/s for 1 ms, ms | `microbursts` | 6.0 (2.9-20) | 2.8 (2.7-3.6) | 0.5: missed |
| p50 with one replica down, µs | `pair-unsigned` | 12.5 (11.5-12.8) | 13.6 (13.5-13.8) | 1.2 times the full view: met |

| Loopback network: `--transport network --size 64` | Command | `587a8ef` | `349353f` | Target |
|---|---|---|---|---|
| p50, µs | | 243 (204-245) | 169 (151-171) | Half: missed |
| p99, ms | | 16 (11-24) | 7.7 (1.7-11) | Twice the p50: missed |
| p50 at 0.1M/s, µs | `--rate 100000` | 88 (80-92) | 77 (74-84) | 0.6 times: missed |
| p99 at 0.1M/s, ms | The same | 0.23 (0.21-0.25) | 3.3 (2.1-3.5) | |
| Highest rate, M/s | `--rate 8000000` | 2.3 (2.1-2.8) | 3.2 (3.2-3.3) | 8: missed |
| Rate of 600 separate clients, M/s | `--client-per-firm` | | 0.85 (0.83-1.49) | 1.5: missed |

| `--set lane_count=` | 1 | 2 | 4 | 6 |
|---|---|---|---|---|
| p50, µs | 1,700, saturated | 16.5 | 14.4 | 14.5 |
| Highest rate, M/s | 1.1 | 3.2 | 5.0 | 5.5 |

Before the gateway was sharded, `measure_gateways.py --duration 0.4` gave each gateway an equal share of the rate, with a generator whose own queues are in the latency.
The cells are two runs over the loopback network. The answered rate counts until the last answer.

| Gateways | Answered of 0.75M/s | p50 | Answered of 1.5M/s | p50 |
|---|---|---|---|---|
| 1 | 0.52M and 0.58M/s | overload | 0.56M and 0.59M/s | overload |
| 2 | 0.74M and 0.74M/s | 2.8 and 3.1 ms | 1.37M and 1.32M/s | overload |
| 4 | 0.75M and 0.75M/s | 2.2 and 1.4 ms | 1.31M and 1.42M/s | 5.5 and 4.4 ms |

With `--transport shm`, in one run, one gateway answered 0.90M of 1.5M orders/s. Two answered 1.49M/s, with a p50 of 2.4 ms.

## Two lanes on one machine

The gateway's 428 us with four lanes looked like a regression, so I compared both counts with `e528d0a2` on an idle 32-vCPU Intel Xeon virtual
machine, alternately, in two runs of 0.7 s. The cells are the p50 in us.

| Row | Four lanes | Two lanes |
|---|---|---|
| Commit, 1.5M/s | 102, 111 | 107, 100 |
| Answer, 0.1M/s | 114, 118 | 87, 73 |
| Answer, 1.5M/s | 444, 444 | 144, 159 |
| Gateway, 0.1M/s | 461, 375 | 173, 159 |
| Gateway, 0.75M/s | 29,753, 4,293 | 1,876, 979 |

My guess is that the spinning threads exceed the cores; I did not count them. `init` now chooses two lanes for a network cluster on one machine. That costs
about 30% of the highest rate. With `--hosts` it keeps four, because nothing was measured on separate machines.

The same commit's answer with two lanes, alternating with Aeron Cluster 1.54.4 on that machine after 10 s of warm-up for Aeron:

| Rate | Aeron Cluster, p50 | slotlog, p50 | Steal time, s |
|---|---|---|---|
| 0.1M/s | 33, 36, 34 | 81, 75, 62 | 1.5, 1.5, 0.7 |
| 1.5M/s | 70, 73, 71 | 144, 163, 177 | 0.3, 2.0, 6.0 |

The new default, `9ca49dac`, then ran against `6403a968` on an EPYC machine whose host stole 19, 16 and 13 vCPU-seconds from the baseline's rounds, and
14, 9 and 6 from the others. So these rows do not compare with the earlier ones. Every run was verified.

| Row | `6403a968` | `9ca49dac` |
|---|---|---|
| Commit p50, 0.1M/s | 91, 208, 86 | 91, 83, 86 |
| Commit p50, 1.5M/s | 253, 2,736, 214 | 138, 165, 138 |
| Overload, M/s | 2.7, 2.6, 3.1 | 4.6, 4.5, 4.3 |
| 4 KB p50 | 218, 173, 153 | 99, 99, 99 |
| 600 clients, M/s of 1.5M/s | 0.62, 0.84, 0.97 | 0.70, 0.71, 0.86 |
| Answer p50, 0.1M/s | | 130, 132, 112 |
| Answer p50, 1.5M/s | | 453, 289, 281 |
| `AF_XDP` answer p50, 0.1M/s | | 232, 183, 191 |
| Gateway p50, 0.1M/s | | 330, 330, 403 |
| Gateway, M/s of 1.5M/s | | 0.81, 0.98, 1.02 |
