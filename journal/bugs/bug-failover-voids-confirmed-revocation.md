# An unplanned failover made a confirmed revocation void

- **Found by:** A model, from the documented limits of the standby.
- **Symptom:** `revoke-firm` succeeded while the standby was paused. After a failover the firm traded again. The same held for `suspend-firm`, `rotate-key` and `halt`.
- **Cause:** A command waited for two replicas' disks, and not for the standby.
- **Fix:** Commands that take a permission away [wait for a standby that the replicas expect](../commands-and-the-standby.md).
- **Tests:** `test_revocation_is_confirmed_only_once_the_standby_has_it` in `tests/cluster/test_failover_losses.py`, and `StandbyProgress.SilentStandbyIsExpectedUntilTheTimeout`.
  `test_confirmed_revocation_survives_an_unplanned_failover`, whose standby is stopped, is still expected to fail.
