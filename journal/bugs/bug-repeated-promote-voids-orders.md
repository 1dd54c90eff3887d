# A repeated `promote` replaced longer logs by a lagging copy

- **Found by:** An independent review, by a model (reproduction `repeated_promote_voids_confirmed_orders`).
- **Symptom:** A standby had continued the copy after a promotion, and lagged. The repeat made 100 of 110 acknowledged orders void, although all three replicas in the directory had them.
- **Cause:** Only the marker file guarded the replicas, which moved aside unread.
- **Fix:** `promote` reads the end of each local replica, with its buffer, and refuses if one has a valid order or command beyond the copy.
- **Tests:** `test_a_lagging_copy_does_not_replace_longer_logs` in `tests/cluster/test_promotion_checks.py`.
