# A healthy cluster was unavailable to a reopened session

- **Found by:** Independent tests of clients and of their histories, by models.
- **Symptom:** After a second without sessions, `submit()` returned `kUnavailable`.
- **Cause:** The client had closed its own links, and counted the missing reports as the replicas' silence.
- **Fix:** A client without links or live sessions starts like a new one at its next `open_session()`.
  `explain_refusal()` says "unavailable" only if `submit()` does.
- **Test:** `test_reopened_session_is_not_refused` in `tests/cluster/test_client_edge_cases.py`.
