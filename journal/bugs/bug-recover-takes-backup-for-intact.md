# `recover` took a backup for an intact replica

- **Found by:** an independent test of suspected bugs, by a model.
- **Symptom:** It dropped 100 acknowledged orders and reported no loss.
- **Cause:** It read only the replica's own files.
- **Fix:** It compares epochs with the memory nodes' files, which `--export` includes, and signatures with all
  certificates. Two intact replicas prove no loss only with the state of two memory nodes.
- **Tests:** `test_restored_backup_does_not_prove_that_nothing_is_lost`.
