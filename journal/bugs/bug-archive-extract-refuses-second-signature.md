# `export --archive` refused the second signature after `add-partition`

- **Found by:** An independent test of operations, by a model (reproduction `archive_extract_refuses_second_signature`), before the release.
- **Symptom:** Both archives had the whole range, but only one had a later `add-partition`. The second host said that the file was not its extract.
- **Cause:** Each host [signed the partition count](bug-verify-export-misses-added-partition.md) of its whole archive.
- **Fix:** The second host adopts the file's count. It adopts a lower count than its own only if its archive shows that the first omitted partition was added after the range.
- **Tests:** `test_two_hosts_sign_an_extract_if_one_archive_lacks_a_later_partition` and `test_second_host_signs_no_extract_that_omits_an_earlier_partition` in `tests/cluster/test_export.py`.
