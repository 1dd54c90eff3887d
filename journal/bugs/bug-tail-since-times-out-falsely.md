# `tail --since` timed out on a slow link

- **Found by:** An independent test of clients, by a model.
- **Symptom:** It reported that a replica did not answer, right after that replica had answered the search.
- **Cause:** The timeout counted from the start of the process.
- **Fix:** It counts from each subscription.
- **Test:** `test_search_of_tail_since_is_not_counted_as_silence` in `tests/cluster/test_slow_subscribers.py`.
