# A repeated import left a user with two passwords

**Found by.** An independent test of markets, by a model (reproduction `repeated_import_leaves_user_with_two_passwords`).

**Symptom.** The last run exited with 0, and each password worked in one partition.

**Cause.** Two runs reached different partitions. The third skipped a user that all had.

**Fix.** A user is logged in partition 0 first. The import refuses a user that differs between the partitions, because it cannot tell which password is the later one.

**Tests.** `test_import_leaves_one_password` in `test_market_users.py`.
