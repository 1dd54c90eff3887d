# `explain_refusal()` was empty at a full window

- **Found by:** An independent test of clients, by a model.
- **Symptom:** It returned an empty text while `submit()` returned `kBackPressure`.
- **Cause:** It did not check the window, the link's ring or the backlog limit.
- **Fix:** It evaluates the conditions of `submit()` for an order of one byte.
- **Test:** `test_full_window_is_explained` in `tests/cluster/test_client_edge_cases.py`.
