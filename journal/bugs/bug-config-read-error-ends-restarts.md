# A read error of `cluster.toml` ended the restarts

**Found by.** An independent review of the code, by a model (reproduction `config_read_error_ends_restarts`).

**Symptom.** After `EIO`, a replica exited with 2, which no supervisor restarts.

**Cause.** Every error of that read, or of a key's, counted as bad input.

**Fix.** Only errors of the path or the mode do.

**Tests.** `test_read_error_of_the_config_is_not_bad_input` in `test_spare_faults.py`.
