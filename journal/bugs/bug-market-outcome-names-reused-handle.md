# A market's client reported one firm's outcome on another firm's session

- **Found by:** An independent test of the clients' records, by a model (reproduction `market_outcome_names_reused_handle`). No release has the bug.
- **Symptom:** While a partition was down, a program reopened two numbers and released the old handles. Firm 1's new session then got an unknown outcome of firm 0.
- **Cause:** `open_session()` ends a predecessor whose close is stalled, and the next poll reports its outcomes. `release_session()` freed the handle in between.
- **Fix:** It throws `InputError` until that poll.
- **Test:** `test_a_number_reopens_while_its_close_waits_for_a_partition`.
