# A promoted market traded one key in two partitions

- **Found by:** A review of the documented limits, by a model.
- **Symptom:** After an unplanned `promote` from copies that ended on different days, a key that moved at that close had two partitions until `halt` and `close-day`.
- **Cause:** Each copy has its own lag, and the successor took each one's trading state and table as they were.
- **Fix:** The late partition logs a halt and the missed moves before it gets its addresses, so the check of `resume` applies. A halt alone is not enough, because that check
  looks for pending moves. A refusal would leave no way to fail over, and cutting the other copies would lose acknowledged orders.
- **Test:** `test_a_copy_that_missed_a_key_move_starts_halted` in `tests/cluster/test_promote.py`.
