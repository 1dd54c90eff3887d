# A leaked key stayed valid while another partition was down

**Found by.** An independent test of markets, by a model (reproduction `rotate_key_waits_for_partition_that_is_down`).

**Symptom.** The healthy partitions accepted the old key for the whole `--timeout`. A user's restriction waited as long.

**Cause.** A step of queries preceded the change, and ended only when every partition had answered or timed out.

**Fix.** `rotate-key` queries and logs in one step. `gateway-user` waits 2 s for its queries.

**Tests.** `test_restrictions_do_not_wait_for_a_partition_that_is_down` in `test_market_users.py`.
