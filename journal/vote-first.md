# An empty replica votes first and backfills later

## The problem

Without retention, an empty replica fetched the whole log from index 1 before it voted. That is one to three hours late in a
trading day, by extrapolation, during which one more fault stops the exchange.

## What existed

Checkpoint installation, the backfill and its hold on trimming all existed, but ran only if both peers had trimmed the next batch.
The missing part was the decision, not a mechanism.

## Options

| Rule | Result |
|---|---|
| Install whenever the replica is recovering | Rejected on paper. A replica that lost power is recovering too and has its whole history, which the backfill would rewrite |
| Install only with an empty log | Rejected on paper. The catch-up starts at once, so the log is empty for a few milliseconds |
| Offer the base checkpoint, as for a trimmed log | Rejected on paper. The base stays below the engine's oldest snapshot, so it is up to 3 GiB old, and unbounded with a dead engine |
| Offer the newest certified checkpoint if the requester lacks more than it has, and more than four checkpoint intervals | Chosen. The backfill rewrites at most as much as it fetches |

Both peers must make the offer, as before, so one liar cannot cause a gap. A liar can withhold its offer, but it can also keep a
recovering replica out by refusing the full view.

An installation waited up to 3 s if the other peer had offered a later checkpoint. Under load the newest one changes twice per second, so that
wait now depends on what the peers retain, not on what they offer.

## Measurements

`bench/storage/measure_rejoin.py`, at 1.5M orders/s, on tmpfs, on 32 vCPUs that other tests shared.

| Log | Votes after | Three copies after | p99 before, during the backfill |
|---|---|---|---|
| 1.6 GB, on a saturated machine | 3.4 s | 4.9 s | 0.7 ms, 33 ms |
| 2.7 GB, on a quieter one | 2.6 s | 5.6 s | 0.10 ms, 0.16 ms |

The backfill ran at 0.6 to 1.3 GB/s per segment, and about 0.65 GB/s overall. That is three times the load's byte rate, and the target was four.

### With 30 GB, and a faster backfill

The script now promotes a standby's copy, so three replicas share one history. These runs had 28 reserved vCPUs of a machine with a load average of 45 to 100.

| Log | `promote`; healthy site | Votes, with its engine | Backfill under load | p99 before, during the backfill |
|---|---|---|---|---|
| 1.2 GB | 2.0 s; 3.4 s | 2.8 s | 0.68 GB/s | 96 us, 100 us |
| 30.5 GB of 4 KB orders | 1.7 s; 3.5 s | 2.6 s | 0.53 GB/s | 334 us, 276 us |

Those two runs began 7 s after the cluster's start. In the runs that began at once, the first vote took 2 to 10 s, the replica was often excluded again, and the p99 rose
up to 13 times, and twice far more: to 29 ms and 2.2 s. I first blamed the catch-up, and then the ratio of held orders. A trace of the readmission showed a debt of 14 s that began with the
cluster's start, and two waits ended after the longest probation of 10 s. A few exclusions on the busy host add enough to that debt. So the bound of 10 s needs a host without such stalls.

| Change | Gain by itself |
|---|---|
| The backfill waits while the replica catches up | None for the catch-up, which ends after 2.1 s either way. The lag that follows falls from about 12,000 entries to 4,000, and a readmission needs under 4,500 |
| A segment's write runs beside the staging of the next 8 MiB | The receiver waits 4 to 20 ms per segment for its threads, instead of 120 to 210. Without load, a segment of 268 MB takes 0.24 s instead of 0.32 s |

The backfill still misses four times the load's 0.22 GB/s. The receiver now waits for the source, whose one thread reads, checksums, copies and packs 1 GB in 0.6 to 0.75 s.
The receiver's checkpointer also stops the fetch for 60 to 150 ms per table. Reading ahead at the source, and fetching two segments from two peers, were not tried.

Over loopback the rate stays at 0.50 GB/s. The receiver's log service needs 1.7 s per GB, of which 0.5 s is the cipher and 0.4 s copies, and the source needs over 1.3 s. So 1 GB/s needs
a second thread at both ends of the link.

## The engine

A wiped engine already fetched the newest certified snapshot. With the default intervals that is at most 4 s of the standard load old, but an engine may
declare any interval.

| Option | Result |
|---|---|
| A snapshot at each `finish_replica` | Rejected on paper: a wiped host that keeps its key has no such entry |
| A snapshot at each declaration | Rejected on paper: an unchanged declaration is not logged, and a liar can change its own at will |
| A record that requests one, honored once per 10 million entries | Chosen. A liar then causes no more snapshots than the default interval does |

The engine replays while it waits, so a request that has no effect costs nothing.
