# A start during a read outage moved a valid log aside

- **Found by:** an independent test of the core, by a model.
- **Symptom:** `recover` later kept 0 of 2,002 entries, because it does not read `superseded-1`.
- **Cause:** Since read errors count as damage, unreadable files looked like an earlier generation, or a trimmed log
  without a table.
- **Fix:** `is_current_generation` and `can_replay_log` fail instead of returning false after a read error, in `recover`
  too. If those sectors stay bad, the replica needs an operator, as with 0.3.0. An unreadable state, shutdown record or
  buffer beside a readable log still makes a replica recovering.
- **Test:** `test_read_errors_during_a_start_keep_a_trimmed_log` in `tests/cluster/test_retention.py`.
