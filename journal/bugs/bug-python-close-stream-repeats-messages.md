# Python's `close_stream()` repeated another stream's messages

- **Found by:** An independent test of clients, by a model.
- **Symptom:** With `wait()` and `close_stream()` in two threads, a batch was delivered twice. No release had the bug.
- **Cause:** `wait()` takes the results after it has released the lock, so that a signal cannot lose them.
  `close_stream()` meanwhile filtered the same list, and stored its copy.
- **Fix:** It stores the copy only if the list has not been taken.
- **Test:** `test_close_stream_restores_no_returned_message` in `tests/cluster/test_python_results.py`.
