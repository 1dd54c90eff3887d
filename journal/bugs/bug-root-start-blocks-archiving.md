# One start by root stopped archiving

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** The service's user could not create a link in `segments/archiving`. No release had this bug.
- **Cause:** That directory did not take its parent's owner.
- **Fix:** It does.
- **Test:** `test_start_leaves_the_archiving_directory_to_the_service` in `tests/cluster/test_file_ownership.py`.
