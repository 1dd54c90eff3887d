# `recover` accepted an outdated `cluster.toml`

- **Found by:** an independent test of operations, by a model.
- **Symptom:** It started generation 2 again and erased the first void index.
- **Cause:** Any file of the next generation counted as an interrupted recovery.
- **Fix:** Only files at epoch 0 do.
- **Tests:** `test_recover_refuses_an_outdated_config_once_the_next_generation_ran`.
