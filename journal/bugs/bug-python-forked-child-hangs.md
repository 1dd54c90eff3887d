# A forked Python child hung in `close()`

- **Found by:** An independent test of clients, by a model.
- **Symptom:** It blocked for ever if another thread of its parent had been in `wait()`.
- **Cause:** The child inherited the object's lock, but not the thread that held it.
- **Fix:** A child gets new locks for all inherited objects. They are kept by id: a set refused unhashable subclasses.
- **Test:** `test_forked_child_closes_a_client_that_another_thread_used` and `test_unhashable_subclass_opens_a_session`.
