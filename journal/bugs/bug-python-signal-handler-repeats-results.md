# `wait()` in a Python signal handler repeated results

- **Found by:** An independent test of clients, by a model.
- **Symptom:** 150 signals caused over 4,000 duplicate outcomes.
- **Cause:** The handler took the results that the interrupted call was converting. That call then stored them again,
  and could read freed payloads.
- **Fix:** A conversion checks a version number before each element and before it stores the results.
- **Test:** `test_wait_in_a_signal_handler_repeats_no_entry` in `tests/cluster/test_python_results.py`.
