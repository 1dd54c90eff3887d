# Figures from runs of 10 s

**Problem.** The manual's figures came from [runs of 0.3 to 2 s](final-figures.md). In those, the start or one stall sets the p99, and few checkpoints occur. These runs replace them.

## Method

An otherwise idle 32-vCPU AMD EPYC virtual machine, `make build` with link-time optimization, default settings and logs on tmpfs. Three rounds of `c3c62e36` alternated with three of
0.4.0 (`9ad83eb4`), 0.4.0 first, without a warm-up. A round ran `bench/cluster/measure_targets.py` of `c3c62e36` with the rows of the tables, in their order. Every run was verified, and none failed.
A load lasts 10 s, except that `overload` is offered for 6 s and takes over 10 s to commit.

Each commit used its own generator. That of `c3c62e36` has [13 threads instead of 10](separate-clients.md#changes) for separate network clients, and
[padded heaps and four gateway workers and generator threads instead of six](answer-tail.md#why-the-last-ones-were-last). The gateway of 0.4.0 is not durable, and that of `c3c62e36` is.

## Every run

A cell is millions of commits or answers per second / p50 / p99 / the generator's p50 lag, with times in us. In an overload, the quiet firms' p50 / p99 follow.
The steal time, in vCPU-seconds, is in parentheses.

### `c3c62e36`

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.500 / 10.8 / 75.3 / 0.1 (0.0) | 1.500 / 10.4 / 74.2 / 0.1 (0.0) | 1.500 / 10.2 / 74.2 / 0.1 (0.0) |
| `clients` | 1.500 / 17.0 / 144 / 0.3 (0.0) | 1.500 / 16.5 / 204 / 0.3 (0.0) | 1.500 / 13.9 / 121 / 0.2 (0.0) |
| `sessions` | 1.500 / 12.2 / 101 / 0.1 (0.0) | 1.500 / 11.8 / 144 / 0.1 (0.0) | 1.500 / 11.8 / 123 / 0.1 (0.0) |
| `5M` | 5.000 / 19.3 / 151 / 0.3 (0.0) | 5.000 / 19.1 / 146 / 0.2 (0.0) | 4.999 / 21.4 / 151 / 0.2 (0.0) |
| `overload` | 13.538 / 37487 / 6476005 / 1663 / 498 / 90702 (0.1) | 13.881 / 4178 / 6125926 / 173 / 1020 / 4817 (0.0) | 13.461 / 129499 / 6341788 / 7438 / 403 / 7176 (0.1) |
| `net` | 1.500 / 88.6 / 210 / 1.9 (0.0) | 1.500 / 80.4 / 216 / 2.1 (0.0) | 1.500 / 91.6 / 220 / 2.4 (0.0) |
| `net-clients` | 1.500 / 791 / 4489 / 4.9 (0.0) | 1.500 / 717 / 4358 / 3.0 (0.0) | 1.500 / 930 / 5079 / 3.9 (0.2) |
| `answer-0.1M` | 0.100 / 74.2 / 179 / 1.2 (0.0) | 0.100 / 71.2 / 183 / 1.0 (0.0) | 0.100 / 81.4 / 198 / 1.2 (0.0) |
| `answer` | 1.500 / 123 / 676 / 2.7 (0.0) | 1.500 / 112 / 371 / 2.1 (0.0) | 1.500 / 136 / 578 / 3.1 (0.1) |
| `answer-mix` | 1.500 / 177 / 791 / 2.3 (0.1) | 1.500 / 159 / 627 / 3.8 (0.0) | 1.500 / 210 / 1663 / 3.3 (0.2) |
| `gateway-0.1M` | 0.100 / 399 / 643 / 0.3 (0.0) | 0.100 / 383 / 627 / 0.4 (0.0) | 0.100 / 408 / 676 / 0.4 (0.0) |
| `gateway-mix` | 1.500 / 1548 / 6128 / 416 (0.0) | 1.500 / 1532 / 4489 / 436 (0.0) | 1.500 / 1843 / 4751 / 514 (0.1) |

### 0.4.0

| Row | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `standard` | 1.500 / 11.3 / 86.5 / 0.1 (0.0) | 1.500 / 11.3 / 83.5 / 0.1 (0.0) | 1.500 / 10.9 / 86.5 / 0.1 (0.0) |
| `clients` | 1.500 / 17.5 / 121 / 0.2 (0.0) | 1.500 / 18.6 / 175 / 0.3 (0.1) | 1.500 / 14.4 / 125 / 0.2 (0.0) |
| `sessions` | 1.500 / 12.7 / 47972 / 0.1 (0.0) | 1.500 / 14.3 / 3654 / 0.2 (0.1) | 1.500 / 11.7 / 189 / 0.1 (0.0) |
| `5M` | 3.181 / 26.5 / 6073352 / 0.7 / 26.2 / 3506438 (0.1) | 5.000 / 24.2 / 218 / 0.3 (0.1) | 5.000 / 19.3 / 136 / 0.2 (0.0) |
| `overload` | 5.866 / 278921 / 18623816 / 13828 / 1020 / 179306 (0.1) | 12.535 / 191889 / 6744441 / 6324 / 297 / 3916 (0.3) | 12.808 / 235930 / 6394417 / 10682 / 449 / 5734 (0.1) |
| `net` | 1.500 / 93.7 / 313 / 2.9 (0.0) | 1.500 / 96.8 / 322 / 2.0 (0.0) | 1.500 / 86.5 / 208 / 1.7 (0.0) |
| `net-clients` | 1.500 / 1352 / 6390 / 5.1 (0.1) | 1.500 / 1876 / 19530 / 6.7 (0.2) | 1.499 / 1614 / 8978 / 4.8 (0.0) |
| `answer-0.1M` | 0.100 / 73.2 / 177 / 1.0 (0.0) | 0.100 / 85.5 / 214 / 1.5 (0.1) | 0.100 / 73.2 / 204 / 1.1 (0.0) |
| `answer` | 1.500 / 124 / 741 / 2.2 (0.0) | 1.500 / 132 / 610 / 3.1 (0.1) | 1.500 / 131 / 461 / 2.4 (0.1) |
| `answer-mix` | 1.500 / 169 / 15139 / 2.8 (0.0) | 1.500 / 208 / 6062 / 3.0 (0.2) | 1.500 / 171 / 1548 / 2.7 (0.0) |
| `gateway-0.1M` | 0.100 / 153 / 322 / 0.3 (0.0) | 0.100 / 165 / 387 / 0.3 (0.0) | 0.100 / 159 / 416 / 0.3 (0.0) |
| `gateway-mix` | 1.500 / 799 / 3654 / 218 (0.0) | 1.500 / 831 / 7307 / 196 (0.1) | 1.500 / 840 / 5145 / 214 (0.1) |

## The gateway with stolen cycles

Three alternating, verified rounds of `slotlog bench --transport network --interface gateway --duration 60` beside `steal_cycles --share 0.05`, with the same builds and method. A cell is the p50 / p99 in ms.

| Build | Answered, M/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 0.4.0 | 1.22 to 1.30 | 23.5 / 46,439 | 14.6 / 40,534 | 13.4 / 40,534 |
| `c3c62e36` | 1.50 | 4.3 / 1,602 | 2.9 / 249 | 2.5 / 217 |

In the runs of `c3c62e36`, the vCPUs also waited 63, 19 and 0.9 s for their host. Part of the gain is the benchmark's, which has fewer spinning threads.

## Beside Aeron Cluster

Three alternating rounds of 10 s with 64 B at 1.5M/s, on 28 cores of another such machine whose other four ran tests at low rates. The logs were on tmpfs. Aeron Cluster 1.54.4 ran first in each round: pinned, spinning,
unencrypted, with one session and a warm-up of 5 s. slotlog was `dd1eba0e` with link-time optimization, in the row `answer`. The rate of 0.1M/s was not repeated.

| System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Aeron Cluster, without a figure for the lag | 1.500 / 73.1 / 6592 (1.0) | 1.500 / 74.3 / 294 (5.3) | 1.500 / 70.1 / 218 (4.6) |
| slotlog | 1.500 / 101 / 241 / 2.2 (1.6) | 1.500 / 108 / 420 / 1.7 (2.0) | 1.500 / 111 / 371 / 1.8 (1.3) |

## Reading them

- `net-clients` has 0.49 times the p50 of 0.4.0 as a ratio of medians, and 0.59, 0.38 and 0.58 by round. The manual compares medians, so it says met. The generator's threads are part of that gain.
- The ranges of `clients` overlap, so these runs show no gain there. Nor do they for the answers' p50.
- The first round of 0.4.0 fell behind in `5M`, had half its later rate in `overload`, and had its worst p99 in `sessions`. The cause is not established; the steal time does not explain it.
- The gateway's p50 is 2.5 times that of 0.4.0 at 0.1M/s, and 1.9 times at 1.5M/s. The former is [the durable watermark](answer-tail.md#where-the-time-goes). These runs do not separate it from the fewer threads in the latter, where the generator's lag doubled.
