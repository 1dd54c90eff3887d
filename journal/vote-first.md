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
It fetches one segment at a time, and was neither profiled nor changed here. No run had a log of 30 GB.

## The engine

A wiped engine already fetched the newest certified snapshot. With the default intervals that is at most 4 s of the standard load old, but an engine may
declare any interval.

| Option | Result |
|---|---|
| A snapshot at each `finish_replica` | Rejected on paper: a wiped host that keeps its key has no such entry |
| A snapshot at each declaration | Rejected on paper: an unchanged declaration is not logged, and a liar can change its own at will |
| A record that requests one, honored once per 10 million entries | Chosen. A liar then causes no more snapshots than the default interval does |

The engine replays while it waits, so a request that has no effect costs nothing.
