# The wait for a standby could not tell standbys apart

- **Found by:** An independent test of [that wait](../commands-and-the-standby.md), by a model (reproductions `stopped_standby_cancels_wait` and `rotating_standby_key_fails`).
- **Symptom:** After one standby had stopped, `revoke-firm` succeeded beside another that hung. A `rotate-key` of the standby's own key always failed, and so did each `halt` after it.
- **Cause:** A replica had one timeout for all standbys. Any stop ended it, and a standby with a replaced key could neither confirm nor report its stop.
- **Fix:** Each standby has its own. It ends with that standby's stop, or when its link closes with a void key.
- **Tests:** `test_stop_of_one_standby_does_not_end_the_wait_for_another` and `test_rotation_does_not_wait_for_the_standby_that_it_locks_out` in `tests/cluster/test_failover_losses.py`.
