# A new password restored a user's trading access

**Found by.** An independent test of markets, by a model (reproduction `password_reset_restores_trading_access_that_one_partition_kept`).

**Symptom.** After an incomplete change to `drop-copy`, a new password let the user trade in every partition.

**Cause.** The access of the first partition was logged in all.

**Fix.** If the partitions disagree on the access or the networks, the command needs `--access` or `--allow`. A partition that lacks the user gets the others' networks.

**Tests.** `test_new_password_does_not_undo_an_incomplete_restriction` in `test_market_users.py`.
