# A paused client refused orders for a halt that had ended

- **Found by:** An independent test of clients, by a model.
- **Symptom:** `submit()` returned `kHalted` for one or two polls, long after the resume.
- **Cause:** A pass read 64 records per link, so it could apply the queued halt without the resume.
- **Fix:** The first pass after a pause reads the links' whole backlog, with the read credit of the paused time.
- **Test:** `test_paused_client_ignores_a_halt_that_has_ended` in `tests/cluster/test_client_edge_cases.py`.
