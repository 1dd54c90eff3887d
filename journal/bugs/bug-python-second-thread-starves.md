# A second Python thread starved

- **Found by:** An independent test of clients, by a model.
- **Symptom:** A call blocked for up to 27 of another thread's `wait()` calls.
- **Cause:** The object's lock is unfair: the thread that released it acquired it again first.
- **Fix:** A blocked thread holds a second lock, which each call needs first.
- **Cost:** One more Python call and lock per method.
- **Test:** `test_second_thread_runs_after_one_wait` in `tests/cluster/test_client_edge_cases.py`.
