# `export` refused the valid start of an archive that ends in void entries

- **Found by:** A model, by reading.
- **Symptom:** After a recovery that the archive's replica did not continue, no range of that archive could be exported.
- **Cause:** The check compared the archive's end with the first void index.
- **Fix:** It compares the end of the range.
- **Test:** `test_export_reads_the_valid_start_of_an_archive_that_ends_void` in `tests/cluster/test_archive_chain.py`.
