# A market's import left a spare in the old generation

- **Found by:** An independent test of the operator's tools, by a model (reproduction `market_import_leaves_spare_outdated`).
- **Symptom:** `recover --import` exited with 0 on a spare with a seat in one partition. The next host that the other partition lost was never replaced.
- **Cause:** The command selected the partitions with a node on this host.
- **Fix:** It also selects those with a local spare, as `up` does.
- **Test:** `test_a_spare_imports_the_recovery_of_every_partition` in `tests/cluster/test_market_completeness.py`.
