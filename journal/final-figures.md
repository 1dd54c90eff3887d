# The final figures of 0.4

**Problem.** The manual's figures predated hashing on the core, the batch cost and the shorter answer path. These runs replaced them, and [runs of 10 s](ten-second-figures.md) have since replaced these. [The earlier runs](#earlier-runs) remain below.

## The targets on `d77a68b1`

An otherwise idle 32-vCPU AMD EPYC virtual machine with Linux 6.18, `make build` with link-time optimization, default settings and logs on tmpfs. Three rounds alternated with three of
`6403a968`, the baseline first, without a warm-up. A round ran `bench/cluster/measure_targets.py --row ROW` of `d77a68b1` for each row, in the order of the table, with a timeout
of 20 s, or 14 s for the baseline. Each build used its own generator. On the network that of `d77a68b1` has one thread per 800,000 orders/s, and its gateway rows use one lane.

A cell is millions of commits or answers per second / p50 / p99 / the generator's p50 lag, with times in us. In an overload, the quiet firms' p50 / p99 follow.
The row's steal time, in vCPU-milliseconds, is in parentheses. No run of `d77a68b1` failed.

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.501 / 11.7 / 111 / 0.1 (10) | 1.501 / 10.7 / 70.1 / 0.1 (0) | 1.501 / 11.6 / 81.4 / 0.1 (10) |
| `clients` | 1.502 / 17.5 / 1368 / 0.3 (30) | 1.502 / 20.9 / 3064 / 0.6 (10) | 1.502 / 16.2 / 692 / 0.2 (10) |
| `5M` | 5.001 / 24.4 / 317 / 0.4 (10) | 5.001 / 20.9 / 3260 / 0.2 (10) | 5.001 / 22.1 / 12911 / 0.4 (10) |
| `10M` | 10.000 / 42.8 / 1303 / 0.2 (40) | 10.000 / 41.7 / 766 / 0.2 (10) | 10.000 / 39.7 / 4882 / 0.2 (30) |
| `net-0.1M` | 0.100 / 80.4 / 200 / 1.3 (30) | 0.100 / 70.1 / 189 / 1.1 (20) | 0.100 / 71.2 / 3195 / 1.3 (0) |
| `net` | 1.499 / 104 / 692 / 2.9 (0) | 1.499 / 93.7 / 3916 / 2.8 (0) | 1.499 / 98.8 / 569 / 2.4 (10) |
| `answer-0.1M` | 0.100 / 97.8 / 528 / 1.3 (40) | 0.100 / 81.4 / 881 / 1.0 (20) | 0.100 / 99.8 / 403 / 1.3 (30) |
| `answer` | 1.499 / 169 / 45875 / 5.2 (100) | 1.499 / 146 / 7635 / 4.3 (20) | 1.499 / 173 / 63177 / 4.0 (60) |
| `xdp-0.1M` | 0.100 / 87.6 / 338 / 0.1 (40) | 0.100 / 71.2 / 249 / 0.2 (10) | 0.100 / 87.6 / 1434 / 0.1 (100) |
| `xdp` | 1.499 / 230 / 28443 / 0.7 (160) | 1.499 / 214 / 11207 / 1.1 (20) | 1.499 / 216 / 30540 / 1.4 (90) |
| `gateway-0.1M` | 0.100 / 220 / 1106 / 0.5 (100) | 0.100 / 179 / 2040 / 0.4 (20) | 0.100 / 216 / 1892 / 0.5 (80) |
| `gateway` | 1.498 / 971 / 12386 / 210 (50) | 1.498 / 766 / 12911 / 257 (10) | 1.497 / 1221 / 19530 / 264 (440) |
| `net-mix` | 1.502 / 112 / 4047 / 3.6 (10) | 1.502 / 103 / 305 / 3.2 (0) | 1.502 / 118 / 3752 / 4.4 (10) |
| `net-4KB` | 0.020 / 94.7 / 228 / 2.5 (10) | 0.020 / 87.6 / 375 / 2.1 (20) | 0.020 / 108 / 309 / 2.8 (30) |
| `net-clients` | 1.486 / 2474 / 36438 / 14.4 (30) | 1.488 / 1942 / 11862 / 7.9 (20) | 1.480 / 2998 / 21103 / 12.0 (200) |
| `overload` | 12.787 / 50070 / 450888 / 4555 / 758 / 27656 (20) | 13.336 / 6390 / 400556 / 971 / 954 / 6849 (0) | 11.088 / 68682 / 471623 / 4620 / 391 / 32113 (40) |
| `clients-overload` | 10.051 / 225444 / 501219 / 48497 / 1810 / 11207 (20) | 10.716 / 191889 / 450888 / 65274 / 1466 / 17695 (20) | 7.935 / 308281 / 616563 / 35914 / 1384 / 13697 (60) |
| `4KB` | 0.343 / 85459 / 767558 / 913 / 1434 / 21103 (10) | 0.329 / 131596 / 817889 / 1401 / 2671 / 35914 (10) | 0.323 / 109576 / 826278 / 856 / 578 / 35914 (130) |
| `runaway` | 0.646 / 70.1 / 1400898 / 0.3 / 24.7 / 2310 (10) | 0.656 / 72.2 / 1367343 / 0.3 / 27.5 / 3817 (10) | 0.652 / 95.7 / 1384120 / 0.4 / 34.6 / 3523 (40) |
| `net-overload` | 4.818 / 96993 / 446693 / 1548 / 578 / 17433 (20) | 5.184 / 81265 / 392167 / 2474 / 774 / 16712 (10) | 4.430 / 129499 / 505414 / 9765 / 766 / 13173 (20) |
| `sessions` | 1.502 / 13.4 / 477 / 0.1 (10) | 1.502 / 13.1 / 432 / 0.1 (10) | 1.502 / 14.4 / 362 / 0.1 (10) |
| `net-sessions` | 1.499 / 136 / 375 / 4.1 (20) | 1.499 / 94.7 / 241 / 2.1 (20) | 1.499 / 136 / 4358 / 2.5 (20) |

The baseline, which lacks the options of seven rows:

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.501 / 15.2 / 1237 / 0.1 (30) | 1.501 / 13.0 / 1450 / 0.1 (10) | 1.501 / 12.6 / 1286 / 0.1 (10) |
| `clients` | 1.502 / 15.6 / 2540 / 0.3 (50) | 1.502 / 14.9 / 5145 / 0.4 (40) | 1.502 / 14.4 / 1303 / 0.3 (40) |
| `5M` | 4.367 / 668 / 383779 / 7.1 (100) | 4.089 / 815 / 480248 / 10.6 (150) | 4.342 / 424 / 329253 / 3.5 (30) |
| `10M` | 5.386 / 442499 / 2197815 / 96993 (160) | 5.046 / 438305 / 2164261 / 137363 (180) | 5.424 / 549454 / 2298479 / 105382 (20) |
| `net-0.1M` | 0.100 / 79.4 / 1139 / 1.4 (50) | 0.100 / 88.6 / 330 / 1.4 (120) | 0.100 / 67.1 / 189 / 1.3 (10) |
| `net` | 1.499 / 171 / 4227 / 5.0 (70) | 1.498 / 142 / 3752 / 4.9 (70) | 1.499 / 124 / 8585 / 4.0 (10) |
| `net-mix` | 1.500 / 183 / 15139 / 6.8 (50) | 1.502 / 161 / 10813 / 6.5 (100) | 1.502 / 173 / 6914 / 7.1 (10) |
| `net-4KB` | 0.020 / 113 / 733 / 4.9 (20) | 0.020 / 117 / 709 / 5.3 (30) | 0.020 / 95.7 / 289 / 2.8 (10) |
| `net-clients` | 0.741 / 497025 / 834666 / 963 (290) | 1.223 / 4489 / 227541 / 101 (100) | 0.800 / 11076 / 683672 / 127 (20) |
| `overload` | 5.382 / 549454 / 1367343 / 105382 (90) | 5.240 / 505414 / 1400898 / 141558 (50) | 5.555 / 530579 / 1317011 / 125305 (20) |
| `clients-overload` | 4.619 / 513802 / 1233125 / 189792 (60) | 5.050 / 476054 / 1115685 / 250610 (40) | 5.293 / 463471 / 1052770 / 193987 (20) |
| `4KB` | 0.299 / 74973 / 892996 / 1.0 (30) | 0.304 / 95945 / 935330 / 67.1 (30) | 0.304 / 68682 / 859832 / 1.1 (10) |
| `net-overload` | 3.135 / 354419 / 834666 / 39059 (40) | 3.448 / 287310 / 734003 / 41681 (10) | 3.454 / 316670 / 734003 / 77070 (10) |
| `sessions` | Timeout (270) | Timeout (110) | Timeout (60) |
| `net-sessions` | 1.499 / 45875 / 246415 / 16450 (150) | 1.498 / 461 / 225444 / 35.6 (40) | 1.499 / 2114 / 235930 / 101 (30) |

The rounds' steal times were 0.77, 0.27 and 1.43 vCPU-seconds, and the baseline's 1.47, 1.08 and 0.31.

- Three p50 targets that `c0491046` met are missed here: `standard`, `clients` and `5M`. The baseline's standard p50 was 13 us on this host and 22 us on that one, while the new code had 12 us on both.
- With a client per firm, every run is slower at the median than every run of the baseline.
- `clients-overload` has 1.99 times the baseline's rate as a ratio of medians, and 2.18, 2.12 and 1.50 by round. The manual compares medians, so it says missed.
- The answer's p99 at 1.5M/s was 7.6 to 63 ms, against 2.0 to 9.8 ms in [the runs of its change](answer-path.md#each-change-by-itself), which lasted 1.5 or 2 s instead of 1. The cause is not established.
- The row `10M` lasts 2 s, and `4KB` 0.5 s, where the targets name 5 s.

## The scenarios on `7bbd4249`

Three rounds on another such machine, without the baseline. `7bbd4249` differs from `d77a68b1` in commands, the standby and the engine's store, and not in the commit path. No command failed or timed out.
Steal time is in parentheses, in vCPU-seconds per run.

| `measure_commit_path.py --repeat 1 --duration 2` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard`: p50 / p99 / lag, us | 12.6 / 82.4 / 0.15 (0) | 13.5 / 116 / 0.13 (0.01) | 11.3 / 91.7 / 0.12 (0.01) |
| Its first 10 ms; its median 10 ms: p50 / p99 | 16.2 / 510; 12.6 / 75.3 | 27.0 / 2179; 13.0 / 85.5 | 13.8 / 119; 11.2 / 83.5 |
| Its spinning threads | 12 | 12 | 12 |
| `burst`: p99 of the median / worst 10 ms, us | 26214 / 39059 (0.02) | 10158 / 11207 (0.01) | 542 / 1253 (0.01) |
| `replica-down`: p50 / p99 / lag, us | 17.5 / 179 / 0.06 (0.02) | 13.9 / 115 / 0.07 (0.01) | 13.0 / 109 / 0.06 (0) |
| `after-silence`, us | 78.0 (0.02) | 79.1 (0.01) | 86.3 (0.02) |
| `2000-sessions`: p99, us | 1630 (0.03) | 1499 (0.01) | 1573 (0.03) |
| `beside-large`: p50, us | 42.4 (0.11) | 102 (0.08) | 38.8 (0.05) |
| `disk`: M/s / p50 in bare syncs | 1.501 / 3.1 (0.01) | 1.501 / 4.2 (0.01) | 1.499 / 8.1 (0.01) |
| `behind-commit`: catch-up / subscriber / engine / `verify`, M/s | 9.91 / 17.7 / 12.4 / 8.27 (0.04) | 9.09 / 17.4 / 12.7 / 9.07 (0.02) | 8.68 / 15.0 / 12.0 / 8.27 (0.05) |

| Other commands | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `slotlog bench` with the options of `gateway-users`: logins, s / M/s answered | 5.30 / 1.475 (0.53) | 5.19 / 1.228 (0.26) | 6.23 / 1.038 (13.2) |
| Its p50 / p99; its lag's p50 / p99, ms | 16.1 / 287; 5.0 / 30 | 37.5 / 877; 3.2 / 29 | 194 / 1132; 4.5 / 26 |
| `leader-kill`, twice: view / gap / peak, ms | 1.05 / 1.26 / 1.45; 0.80 / 0.64 / 0.82 | 0.71 / 1.08 / 1.22; 0.80 / 0.82 / 1.01 | 1.03 / 1.04 / 1.07; 0.95 / 1.32 / 1.42 |
| `leader-pause`: gap, ms | 5.9 | 6.6 | 6.7 |
| `two-down`: refusal / resumption, ms. The steal time is of all three scenarios | 20 / 393 (0.07) | 20 / 353 (0.06) | 20 / 343 (0.80) |
| `measure_standby.py`: median / highest lag, s | 0.157 / 0.404 (0.29) | 0.151 / 0.288 (0.06) | 0.163 / 0.389 (1.26) |
| Its MB from each replica; in the copy | 3020, 0, 1; 2263 | 1, 3014, 0; 2259 | 2963, 1, 1; 2221 |
| `measure_market_data.py --duration 1`: M/s / added p50 / p99, us | 3.008 / 28.4 / 11647 (0.06) | 3.010 / 19.6 / 7613 (0.01) | 3.017 / 31.9 / 15556 (0.03) |

`measure_interfaces.py --duration 0.4`, with steal times of 0.18, 0.12 and 0.32:

| Path | 64 B: p50, µs | 64 B: thousand orders/s | 4 KB: p50, µs | 4 KB: thousand orders/s |
|---|---|---|---|---|
| C++ | 6.6, 6.4, 7.1 | 5744, 6438, 5267 | 13.5, 13.2, 13.8 | 240, 271, 258 |
| C | 6.8, 6.2, 6.4 | 5604, 6261, 5075 | 12.7, 12.6, 15.2 | 245, 265, 244 |
| Python `submit` | 14.0, 8.7, 9.0 | 295, 543, 539 | 17.7, 17.4, 21.5 | 33, 227, 207 |
| Python `submit_batch` | 15.0, 9.9, 16.2 | 2009, 1933, 1158 | 20.0, 15.9, 16.5 | 50, 128, 226 |
| `slotlog submit` |  | 3424, 3511, 3196 |  | 171, 165, 147 |
| `slotlog submit --hex` |  | 2061, 2074, 1966 |  | 80, 87, 106 |
| C++, to the engines' echo | 9.4, 8.6, 8.9 | 3288, 4004, 3305 | 16.1, 16.8, 17.0 | 90, 58, 240 |
| The gateway, to the engines' echo | 31.9, 31.4, 28.8 | 2378, 2535, 2268 | 43.3, 41.2, 46.8 | 30, 36, 183 |

### Rejoining

`measure_rejoin.py` observes the wiped replica until the load ends. The last two runs had `--duration 25 --print-log`, on a third machine. All were verified, and refused no order.

| Log, GB | `promote`; healthy site, s | Votes, s | Backfill, GB/s | p99 before; after the wipe, us | Steal time |
|---|---|---|---|---|---|
| 1.5 | 2.31; 3.38 | Not within 13 | | 90; 208 | 6.4 |
| 1.5 | 2.22; 3.33 | 11.3, with three copies after 12.2 | 0.62 | 86; 226 | 0.7 |
| 1.5 | 2.20; 3.54 | Not within 13 | | 102; 237 | 9.8 |
| 30.5 | 2.23; 3.37 | Not within 13 | | 125; 281 | 30 |
| 1.5 | 2.49; 3.58 | 22.1 | 0.21 | 100; 165 | 11 |
| 1.5 | 2.09; 3.30 | Not within 23 | 0.17 | 5833; 7373 | 175 |

The target is missed in all six, against [2.6 and 2.8 s](vote-first.md) on the Xeon machine. In the fifth run the replica installed a checkpoint after 0.5 s and joined a full view after 5.6 s.
It was excluded within 10 ms, joined again after 10.7 s, and was excluded within 30 ms. In the sixth it joined only when the load ended. Why it is excluded is not established. Steal time does
not explain the second run.

## The targets of those runs

A factor applies to the median of `6403a968` unless it names another figure. The gateway and the publisher were not durable.

| Measure | Row | Target |
|---|---|---|
| p50, µs | `standard` | 0.75 times: missed |
| p99, µs | `standard` | Half: met |
| p50 with a client per firm, µs | `clients` | No worse: missed |
| p99 with a client per firm, ms | `clients` | No worse: met |
| p50 with 10,000 sessions, µs | `sessions` | 1.5 times the p50 of 600: met |
| p50 at 5M/s, µs | `5M` | 1.3 times the baseline's standard p50: missed |
| p50 at 10M/s of 64 B, µs | `10M` | 1.7 times the baseline's standard p50: missed |
| Throughput of 64 B in overload, M/s | `overload` | 3 times: missed |
| The same with a client per firm, M/s | `clients-overload` | 2 times: missed, with 1.99 |
| Throughput of 4 KB in overload, GB/s | `4KB` | 2.5 times: missed |
| Quiet firms' p50 while 24M/s are offered, µs | `overload` | 4 times the standard p50: missed |
| Their p99, ms | `overload` | 20 times the standard p50: missed |
| Quiet firms' p50 beside one firm that offers 4 GB/s, µs | `runaway` | 4 times the standard p50: met |
| Their p99, ms | `runaway` | 20 times the standard p50: missed |
| p50, µs | `net` | 0.4 times: missed |
| p99, µs | `net` | 4 times the p50: missed |
| p50 of the standard mix of sizes, µs | `net-mix` | No worse: met |
| p50 of 4 KB at 20,000/s, µs | `net-4KB` | No worse: met at this rate |
| p50 with 10,000 sessions, µs | `net-sessions` | 1.5 times the p50 of 600: met |
| p50 of 600 separate clients, ms | `net-clients` | Half: met, against an overloaded baseline |
| Throughput in overload, M/s | `net-overload` | 2 times: missed |
| Quiet firms' p50 in that overload, µs | `net-overload` | 4 times the p50 at 1.5M/s: missed |
| Their p99, ms | `net-overload` | 20 times that p50: missed |
| 0.1M/s | `answer-0.1M` | 0.8 times Aeron Cluster's: missed |
| 1.5M/s | `answer` | The same: missed |
| 0.1M/s with `AF_XDP` on veth devices | `xdp-0.1M` | Half of Aeron Cluster's, which uses kernel UDP: missed |
| 1.5M/s with `AF_XDP` | `xdp` | The same: missed |
| p50 with one replica down, µs | `replica-down` | 1.2 times the standard p50: met in two of three runs |
| p50 of a run's first 10 ms, µs | `standard` | The standard p50: missed |
| p99 of the worst 10 ms in a burst of 10M/s for 100 ms, ms | `burst` | 1: missed |
| The first order after 1 s of silence, µs | `after-silence` | The standard p50: missed |
| p99 of 2,000 sessions that send at once, ms | `2000-sessions` | 1: missed |
| Small orders' p50 beside 1 GB/s of 4 KB orders, µs | `beside-large` | 1.5 times the standard p50: missed |
| p50 with `durability = "disk"`, in bare syncs. One replica is on the disk, and all of 1.5M/s commit | `disk` | 5: met in two of three runs |
| A subscriber reads 64 B orders, M/s | `behind-commit` | 10: met |
| An echoing engine, M/s | `behind-commit` | 10: met |
| A replica that catches up, M/s | `behind-commit` | 10: missed |
| `slotlog verify`, M/s | `behind-commit` | 10: missed |
| All are logged in after, s | `gateway-users` | 10: met |
| Answered, M/s | `gateway-users` | 1.5: missed |
| Messages, M/s | Market data | 3: met |
| p50 added to an `OutputReader`'s latency, µs | Market data | 30: met in two of three runs |

The gateway's targets, 2 times the baseline's network commit at 0.1M/s and 2.4 times at 1.5M/s, were missed too.

Aeron Cluster 1.54.4 had a p50 of 42 us (40-43) at 0.1M/s and 96 us (67-100) at 1.5M/s, where the answer of `e9c34fec` had 92 (90-95) and 185 us (167-220). Those were
[alternating runs of 2 s](answer-path.md) on a busy Xeon machine. There, 4 KB orders at 100,000/s had a p50 of 208 us, against the baseline's 142.

## Earlier runs

These are of `c0491046`. Five rows that failed on it were [measured on `68e5ecac`](#five-rows-on-68e5ecac).

### Method

An otherwise idle 32-vCPU AMD EPYC virtual machine with Linux 6.18, release builds, default settings and logs on tmpfs. Three rounds of `c0491046` alternated with three of
`6403a968`, the baseline first, without a warm-up. Each build used its own generator, and `slotlog bench` verified each run. A round ran the scripts of `c0491046`:

1. `bench/cluster/measure_targets.py` with 19 rows, in the order of the first table below. All exited with 0. The baseline lacks the options of seven.
2. `measure_commit_path.py --rows replica-down burst --repeat 1 --duration 2`.
3. `measure_targets.py` with `gateway-users`, `net-clients`, `sessions` and `net-sessions`, in that order, under one timeout of 60 s.

| Steal time in vCPU-seconds, of step 1; of the round | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `6403a968` | 174; 221 | 3.0; 7.2 | 8.7; 12.6 |
| `c0491046` | 3.0; 3.2 | 5.1; 5.3 | 7.7; 8.0 |

The baseline's first round was disturbed. It is kept, and where it is the worst, the median is the worse of the other two.

### What failed

- **Step 2 failed in all six rounds,** because the `python3` on the path had no `numpy`. Use `/usr/bin/python3`. `replica-down` and `burst` have no figures of `c0491046`.
- **`gateway-users` had no result after 60 s** in all three rounds of `c0491046`. The cause is not established. [Adding a user](gateway-logins.md#the-result) takes longer with each firm, which
  extrapolates to about a minute for 10,000, so the runs may not have reached their logins.
- The shared timeout was my mistake: the three rows behind that one never ran on `c0491046`. The baseline finished `net-clients`, and reached the timeout in `sessions`.

### Every run

A cell is millions of commits or answers per second / p50 / p99 / the generator's p50 lag, with times in us. In an overload, the quiet firms' p50 / p99 follow. Zeros there mean
that the report had no latency for quiet firms.

#### `c0491046`

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.501 / 11.8 / 122 / 0.1 | 1.501 / 11.2 / 94.7 / 0.1 | 1.501 / 14.0 / 109 / 0.2 |
| `clients` | 1.502 / 13.5 / 2966 / 0.1 | 1.502 / 18.0 / 938 / 0.3 | 1.502 / 18.8 / 1597 / 0.4 |
| `5M` | 5.001 / 17.0 / 1532 / 0.2 | 5.001 / 18.6 / 2736 / 0.2 | 5.001 / 24.7 / 5276 / 0.2 |
| `10M` | 10.000 / 57.6 / 6259 / 0.2 | 10.000 / 53.0 / 6128 / 0.2 | 10.000 / 48.4 / 3129 / 0.2 |
| `net-0.1M` | 0.100 / 66.0 / 194 / 1.1 | 0.100 / 61.2 / 157 / 1.3 | 0.100 / 62.7 / 157 / 1.0 |
| `net` | 1.499 / 127 / 3228 / 1.8 | 1.499 / 99.8 / 239 / 1.5 | 1.499 / 114 / 379 / 1.8 |
| `answer-0.1M` | 0.100 / 138 / 2146 / 1.7 | 0.100 / 92.7 / 684 / 1.1 | 0.100 / 98.8 / 635 / 1.3 |
| `answer` | 1.499 / 253 / 10289 / 6.8 | 1.498 / 506 / 38011 / 7.3 | 1.499 / 232 / 14352 / 4.5 |
| `xdp-0.1M` | 0.100 / 90.6 / 831 / 0.2 | 0.100 / 191 / 4817 / 0.2 | 0.100 / 80.4 / 1270 / 0.1 |
| `xdp` | 1.499 / 224 / 20840 / 4.2 | 1.499 / 326 / 31064 / 13.5 | 1.298 / 19005 / 467665 / 309 / 3949 / 170918 |
| `gateway-0.1M` | 0.100 / 173 / 1712 / 0.4 | 0.100 / 175 / 3654 / 0.5 | 0.100 / 226 / 3359 / 0.5 |
| `gateway` | 1.497 / 1466 / 12124 / 569 | 1.495 / 1483 / 13042 / 477 | 1.496 / 1729 / 17170 / 528 |
| `net-mix` | 1.502 / 110 / 247 / 1.5 | 1.502 / 129 / 545 / 2.3 | 1.502 / 118 / 289 / 1.9 |
| `net-4KB` | 0.020 / 93.7 / 301 / 1.9 | 0.020 / 82.4 / 226 / 1.7 | 0.020 / 83.5 / 194 / 2.6 |
| `overload` | 10.590 / 133693 / 557842 / 2245 / 330 / 8847 | 10.818 / 135266 / 557842 / 4948 / 326 / 18481 | 11.349 / 111673 / 549454 / 1597 / 276 / 5407 |
| `clients-overload` | 6.347 / 517997 / 843055 / 19792 / 0.0 / 0.0 | 7.705 / 367002 / 683672 / 16318 / 1352 / 5538 | 8.220 / 375390 / 633340 / 20840 / 0.0 / 0.0 |
| `4KB` | 0.261 / 287310 / 1035993 / 383 / 930 / 50594 | 0.292 / 291504 / 884998 / 2179 / 930 / 17957 | 0.326 / 154141 / 784335 / 309 / 395 / 22675 |
| `runaway` | 0.456 / 136 / 2197815 / 0.6 / 78.3 / 3064 | 0.479 / 91.6 / 2055209 / 0.4 / 52.5 / 2179 | 0.493 / 120 / 1988100 / 0.3 / 75.3 / 2638 |
| `net-overload` | 4.354 / 175112 / 526385 / 436 / 457 / 5603 | 4.069 / 204472 / 583008 / 3654 / 553 / 19530 | 4.226 / 189792 / 549454 / 1090 / 469 / 7176 |

#### `6403a968`

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.465 / 1810 / 446693 / 4.7 | 1.501 / 21.1 / 5210 / 0.4 | 1.501 / 21.9 / 3391 / 0.4 |
| `clients` | 1.501 / 28.8 / 123208 / 2.0 | 1.502 / 22.7 / 3981 / 0.9 | 1.502 / 21.1 / 3654 / 0.6 |
| `5M` | 1.140 / 1149239 / 3731976 / 16908 | 3.735 / 2900 / 658506 / 420 | 3.830 / 9765 / 608174 / 2179 |
| `10M` | 5.094 / 492831 / 2264924 / 96993 | 5.033 / 608174 / 2432696 / 114819 | 4.746 / 591397 / 2533360 / 122159 |
| `net-0.1M` | 0.099 / 14090 / 68682 / 11.6 | 0.100 / 72.2 / 498 / 1.5 | 0.100 / 78.3 / 586 / 1.4 |
| `net` | 1.499 / 161 / 4424 / 3.5 | 1.499 / 153 / 6193 / 5.2 | 1.499 / 187 / 9503 / 8.9 |
| `net-mix` | 1.502 / 163 / 2867 / 4.4 | 1.502 / 148 / 10027 / 7.6 | 1.502 / 185 / 23200 / 9.0 |
| `net-4KB` | 0.020 / 111 / 457 / 4.7 | 0.020 / 98.8 / 424 / 2.7 | 0.020 / 105 / 473 / 3.0 |
| `overload` | 4.821 / 658506 / 1568670 / 127402 | 4.923 / 574620 / 1518338 / 83362 | 5.096 / 541065 / 1451229 / 131596 |
| `clients-overload` | 4.442 / 534774 / 1300234 / 74973 | 5.342 / 450888 / 1044382 / 177209 | 5.013 / 417333 / 1115685 / 173015 |
| `4KB` | 0.214 / 901775 / 1400898 / 2966 | 0.267 / 152044 / 1019216 / 58.6 | 0.311 / 56885 / 843055 / 6.8 |
| `net-overload` | 0.491 / 2088763 / 7012876 / 120062 | 3.194 / 362807 / 817889 / 100139 | 3.271 / 341836 / 784335 / 69730 |
| `net-clients` | 0.565 / 7635 / 884998 / 105 | 0.708 / 517997 / 876610 / 799 | 0.671 / 492831 / 884998 / 602 |

### Reading them

- The baseline's standard p50 was 21 to 22 us in its calm rounds, and 13.5 us on [an earlier host](batches-and-network-figures.md). The new code had 11 to 12 us on both. So the
  three p50 targets that are now met over shared memory reflect a slower baseline on this host, not faster new code.
- One gateway now answers 1.5M/s, where it answered 0.8 to 1.0M/s. The generator's lag is a third of that latency.
- The network's throughput in overload is that of two lanes. Four had 6.4M/s on `6ce6e4a9`.
- The throughput of `runaway` counts up to the last commit of the runaway firm's backlog, so it is not the other firms' rate.
- The row `10M` lasts 2 s, and `4KB` 0.5 s, where the targets name 5 s.

### Five rows on `68e5ecac`

Three rounds on another otherwise idle 32-vCPU AMD EPYC virtual machine, with a release build and without a warm-up. The baseline did not run, so `standard` and `net` are
the references within each round. No row failed or timed out. The vCPUs waited for the host for 0.36, 0.24 and 0.16 s. A round was:

```sh
export TMPDIR=/dev/shm
for row in standard sessions net net-sessions net-clients; do
  timeout 25 /usr/bin/python3 bench/cluster/measure_targets.py build/release/bin/slotlog --row $row
done
timeout 50 /usr/bin/python3 bench/cluster/measure_commit_path.py build/release/bin/slotlog --rows replica-down burst --repeat 1 --duration 2
```

Cells are as in [Every run](#every-run), unless the row names its values.

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.501 / 15.2 / 106 / 0.1 | 1.501 / 12.6 / 87.6 / 0.1 | 1.501 / 13.5 / 85.5 / 0.1 |
| `sessions` | 1.502 / 15.3 / 228 / 0.1 | 1.502 / 12.9 / 1729 / 0.1 | 1.502 / 17.3 / 281 / 0.2 |
| `net` | 1.499 / 112 / 3883 / 1.5 | 1.499 / 116 / 301 / 2.6 | 1.499 / 104 / 305 / 1.3 |
| `net-sessions` | 1.499 / 187 / 3654 / 3.3 | 1.499 / 144 / 4178 / 2.5 | 1.499 / 163 / 4620 / 2.0 |
| `net-clients` | 0.913 / 256901 / 616563 / 26.5 / 6128 / 14221 | 1.075 / 100139 / 517997 / 47.4 / 7373 / 28967 | 1.130 / 105382 / 522191 / 69.1 / 7176 / 34865 |
| `replica-down`: p50 / p99 / lag | 18.56 / 103.9 / 0.095 | 14.66 / 156.7 / 0.069 | 12.22 / 536.6 / 0.061 |
| `burst`: p99 of the median / worst 10 ms | 62390 / 74973 | 41943 / 58458 | 42992 / 54788 |

- `net-sessions` has 1.46 times the p50 of `net` as a ratio of medians, but 1.57 as the median of the rounds' ratios. The manual compares within a round, so it says missed.
- `replica-down` starts its cluster through the test harness, and its reference `standard` through `slotlog bench`. The workload and duration are equal.
- `net-clients` is an overload, as it was for the baseline on the other machine. Its p50 measures the backlog, so the two are not compared.
- The worst 10 ms of `burst` had a p99 of 58 ms (55-75), against 35 ms (7.9-66) on `6ce6e4a9`. The hosts differ and the ranges overlap, so a regression is neither shown nor excluded.
- `gateway-users` was not run again.

### Figures that left the manual

Only `burst`, `replica-down` and the separate clients with two lanes were [measured again](#five-rows-on-68e5ecac). Names are rows of `measure_commit_path.py` or scenarios of `measure_cluster.py`. [The earlier entry](batches-and-network-figures.md) has all runs of `6ce6e4a9`.

| Measure | `6403a968` | `6ce6e4a9` | Target |
|---|---|---|---|
| p99 of the worst 10 ms in a burst of 10M/s for 100 ms (`burst`), ms | 160 (132-173) | 35 (7.9-66) | 1: missed |
| p50 with one replica down (`replica-down`), us | 14.0 (12.6-15.9) | 12.0 (11.8-13.1) | 1.2 times the full view's: met |
| p50 of 600 separate network clients with four lanes, ms | 10 (2.9-173) | 2.8 (2.6-2.9) | Half: met only in the two runs that overloaded the baseline |

#### Two lanes

Commit `9ca49dac` with default settings, on a host that stole 6 to 19 vCPU-seconds from each round. Two lanes answer sooner where the engines and a gateway
share the machine. Four commit more orders per second, also for hundreds of separate clients.

| Measure | Baseline | `9ca49dac` |
|---|---|---|
| Commit p50 at 0.1M/s, µs | 91 (86-208) | 86 (83-91) |
| Commit p50 at 1.5M/s, µs | 253 (214-2,736) | 138 (138-165) |
| Throughput in overload, M/s | 2.7 (2.6-3.1) | 4.5 (4.3-4.6) |
| Throughput of 600 separate clients that offer 1.5M/s, M/s | 0.84 (0.62-0.97) | 0.71 (0.70-0.86) |
| Answer p50 at 0.1M/s, µs | | 130 (112-132) |
| Answer p50 at 1.5M/s, µs | | 289 (281-453) |
| Answer p50 through a gateway at 0.1M/s, µs | | 330 (330-403) |
| Answered through a gateway of 1.5M/s, M/s | | 0.98 (0.81-1.02) |

#### Before batches

These commits have no batches, and the figures were not measured again. The runs of the two tables lasted 0.2 to 1 s and alternated with release 0.2.0 (`587a8ef`).

| Measure | Command | `587a8ef` | `349353f` | Target |
|---|---|---|---|---|
| p50 at 0.1M/s, µs | `--rate 100000` | 8.9 (8.5-9.0) | 9.4 (9.3-9.7) | |
| p50 of small orders beside 0.4 GB/s of 4 KB orders, µs | `large-orders` | 25 (21-30) | 18 (17-19) | 20 beside 1.5 GB/s: missed |
| p99 when 2,000 sessions send at once after silence, ms | `wake-up --firms 2000` | 8.5 (8.0-12) | 8.0 (1.4-8.4) | 1: missed |
| Commit gap when the leader is killed, ms | `leader-kill` | 3.6 (0.8-6.0) | 3.7 (1.2-5.1) | 1, and 5 at worst: missed |

| Cores for the cluster and the generator | Measure | `587a8ef` | `349353f` |
|---|---|---|---|
| 2 | p50 at 20,000/s, ms; highest rate, M/s | 4.7; 0.17 | 4.3; 0.15 |
| 8 | p50 at 0.5M/s, µs; highest rate, M/s | 25; 1.4 | 24; 1.5 |
| 16 | p50 at 1.5M/s, µs | 19 | 22 |

On another host, commit `1bba4ec` held 2.5M orders/s of 64 B for 60 s with a p50 of 18 µs (`stability`), with no refusal but 11 to 27 view changes.
In a single run of `6e91f92`, a subscriber replayed 12.8M orders/s (`commands`).

**On a host that withholds cycles,** lanes do worse than `587a8ef`, because a stall of any lane or ordering thread holds
up every commit. [failover.md](../docs/failover.md#no-fault) has the figures.

Measured only on `587a8ef`: a p50 of 167 µs on the signed path (`pair-signed`), and an hour's
[soak](../docs/internals/testing.md#soak) of 5.4 billion orders and 139 faults with none refused.
