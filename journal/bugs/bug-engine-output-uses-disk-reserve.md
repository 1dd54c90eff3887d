# An engine's output used up its replica's disk reserve

- **Found by:** an independent test of storage, by a model.
- **Symptom:** The disks filled while the engines were down. The returning engines stored the output of 600,000 orders until no byte was free.
  Their records no longer committed, SIGTERM failed to write the shutdown record, and neither a replica nor an engine could start.
- **Cause:** Only the replica observed `disk_reserve_bytes`. The test of full disks used orders without output.
- **Fix:** An engine on its replica's volume writes or fetches no output while less than five eighths of the reserve are available. The replica
  stores records down to one half, so a snapshot that the engine has stored can still be certified.
- **Open:** If the output does not fit, the operator must free space. The example exchange's output is larger than the log that a certificate
  lets the replica trim, and it is kept for the day, so no threshold avoids that. `status` and `snapshot` give the error as the engine's `reason`.
  `test_engines_certify_output_that_does_not_fit` checks that, and is then expected to fail.
- **Test:** `test_engine_output_leaves_the_reserve_to_the_replica` in `tests/cluster/test_retention.py`.
