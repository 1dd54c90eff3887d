# An error in a signal handler failed a blocked Python call

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** The call raised `RuntimeError: cannot release un-acquired lock`, although the handler caught its error.
- **Cause:** After an exception, the handler's call also released the interrupted call's level of `_queue_lock`.
  The fix for [starving threads](bug-python-second-thread-starves.md) introduced this.
- **Fix:** A call whose thread holds `_queue_lock` neither acquires nor releases it.
- **Test:** `test_error_in_a_signal_handler_does_not_fail_a_blocked_call` in `tests/cluster/test_client_edge_cases.py`.
