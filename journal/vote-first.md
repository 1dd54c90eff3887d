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
| 1.6 GB | 3.4 s | 4.9 s | 0.7 ms, 33 ms |
