# A closed session stayed open after a key rotation

- **Found by:** An independent test of clients, by a model.
- **Symptom:** The session accepted orders that got no outcome.
- **Cause:** Session numbers are locks on the key file. After its replacement, the same `Client` took the live session's
  number again, and the new session received all responses.
- **Fix:** The default number also excludes those of the client's own sessions.
- **Test:** `test_session_ends_after_a_key_rotation` in `tests/cluster/test_client_edge_cases.py`.
