# `tail --from` continued across void indexes

- **Found by:** an independent review of the code, by a model (reproduction `tail_continues_across_void_indexes`).
- **Symptom:** After a recovery, a resumed `tail` only warned. Its reader kept 20 void orders and missed 20 new ones.
  With `--output` it did not even warn.
- **Cause:** `tail` assumed that `--from` counts in the current generation.
- **Fix:** `--from` continues cluster generation 1 and output generation 0 unless an option names another, as in the
  library.
- **Test:** `test_client_and_readers_learn_exactly_what_a_recovery_voided`, `test_runbook_for_accepting_a_build`.
