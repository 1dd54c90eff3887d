# `tail --follow` dropped a partition silently

- **Found by:** An independent test of markets, by a model (reproduction `tail_follow_silently_drops_a_partition`).
- **Symptom:** After one partition's process had failed, it printed only the others, without an error.
- **Cause:** The error waited for a final report that never came.
- **Fix:** With `--follow`, one failure stops the other processes.
- **Tests:** `test_following_a_market_ends_with_any_partition` in `tests/cluster/test_market_completeness.py`.
