# A damaged state file hid a recovered log

- **Found by:** an independent test of operations, by a model.
- **Symptom:** `recover` kept 0 of 1,100 undamaged orders.
- **Cause:** The generation was read from a segment's first block, which can precede the recovery.
- **Fix:** Any valid block of the newest segment, or the shutdown record, shows it.
- **Tests:** `test_damaged_state_file_does_not_hide_a_recovered_log`.
