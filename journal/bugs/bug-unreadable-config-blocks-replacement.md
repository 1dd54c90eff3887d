# An unreadable `cluster.toml` blocked a promotion

**Found by.** An independent review of the code, by a model (reproduction `unreadable_config_blocks_replacement`).

**Symptom.** `begin_replica` committed, and `finish_replica` never did.

**Cause.** After a failed read of the file, the replica did not look at `DIR/membership`.

**Fix.** The stored changes are applied whatever the file's state.

**Tests.** `test_replica_that_cannot_read_its_config_follows_a_promotion` in `test_spare_faults.py`.
