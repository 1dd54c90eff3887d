# `--import` deleted orders that recovery had not seen

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** An outdated export removed 20,000 acknowledged orders from every host. A refused import had already
  reset a memory node.
- **Cause:** The import compared only the start of the excerpt, after its first change.
- **Fix:** Recovery writes each replica's tips to `recovery-input`. The import checks them and the excerpt before any
  change.
- **Tests:** `test_import_of_an_outdated_export_changes_nothing`, `test_import_of_an_incomplete_copy_changes_nothing`.
