# A dead liar's queued fetches kept its successor from catching up

- **Found by:** an independent test of the core, by a model.
- **Symptom:** After `obstruct-catch-up`, the correct successor needed 10 to 30 s instead of 0.4 s to fetch 1,000
  orders.
- **Cause:** Each peer served up to 1 MiB of the liar's queued requests from the disk, also without a link, and the
  successor's requests waited behind them.
- **Fix:** When a peer's link closes or is replaced, its queued fetches and position queries are dropped.
- **Test:** `test_peers_do_not_serve_the_queued_fetches_of_a_dead_liar`, `LogServiceTest` and `LogServiceStageTest`.
  The last fails if a replica serves either kind of request, or drops only the first one.
