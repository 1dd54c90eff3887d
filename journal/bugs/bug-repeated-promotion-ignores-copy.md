# A repeated `promote` ignored its copy and `--planned`

- **Found by:** An independent test of the operator's tools, by a model (reproduction `repeated_promote_ignores_copy`).
- **Symptom:** After a promotion from a short copy, one from a longer copy printed `already promoted from this copy` and exited with 0. The site started with 10 of 100 orders. A repeat with `--planned` halted nothing, and both sites committed.
- **Cause:** The repeat compared only the generation and the placement.
- **Fix:** It also compares each copy's end with the first index of the promoted generation, and the record notes a promotion without a terminal halt. A difference exits with 2, and names the directory of the previous generation, which can be promoted instead.
  A record of 0.4.0 does not say whether the old site was fenced, so a repeat with `--planned` still passes there.
- **Test:** `test_a_repeat_with_a_longer_copy_or_with_planned_is_refused` in `tests/cluster/test_promotion_checks.py`.
