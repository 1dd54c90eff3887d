# The repeat of a killed `promote` failed

- **Found by:** An independent test of markets, by a model (reproduction `repeat_of_killed_promote_fails`).
- **Symptom:** About 4 in 10 repeats exited with "Directory not empty".
- **Cause:** It removed `promotion.tmp` while the killed run's nodes were still stopping in it.
- **Fix:** `promote` no longer runs any node: `halted_generation` in `cluster.toml` halts a late partition.
- **Tests:** `test_a_killed_promote_can_be_repeated` and `test_a_copy_that_missed_a_key_move_starts_halted` in `tests/cluster/test_promote.py`.
