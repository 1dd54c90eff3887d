# An unreadable marker counted as "never promoted"

- **Found by:** An independent review, by a model (reproduction `unreadable_marker_repeats_promotion`).
- **Symptom:** With `promoted-generation` unreadable, a repeat made every order since the promotion void.
- **Cause:** Any failure of the stream gave generation 0.
- **Fix:** Only a missing file means that. A read error or damaged text is an error, and the comparison with the replicas covers a deleted file. The marker also has the hosts, so a repeat with other hosts no longer reports success.
- **Tests:** `test_a_repeat_without_its_record_voids_no_order` and `test_a_repeat_with_other_hosts_fails` in `tests/cluster/test_promotion_checks.py`.
