# A repeated `recover --export` overwrote another partition's `cluster.toml`

- **Found by:** Reading, by a model, and then reproduced.
- **Symptom:** A market's export failed in partition 1. Its repeat with `--partition 1` and the same path wrote into partition 0's excerpt, if the host had other node ids in the two.
- **Cause:** With `--partition` the path is that partition's own, and the export checked only the nodes' directories.
- **Fix:** It refuses a path with the `cluster.toml` of another cluster, and names the subdirectory to use.
- **Test:** `test_an_export_does_not_overwrite_that_of_another_partition` in `tests/cluster/test_recovery_results.py`.
