# A forked child never connected

- **Found by:** An independent test of clients, by a model.
- **Symptom:** 13 of 20 children that were forked just after `open_session()` opened no session.
- **Cause:** The child inherited a lock that the parent's dialer thread held while it initialized OpenSSL.
- **Fix:** A `pthread_atfork` handler pauses the dialer thread between two handlers. It does not wait for the lookup of
  a host name, which may take seconds.
- **Test:** `test_forked_child_connects` in `tests/cluster/test_client_edge_cases.py`.
