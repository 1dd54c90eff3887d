# A hung `cluster.toml` volume blocks `status`

- **Found by:** A reading of the code, by a model.
- **Symptom:** The node accepts no new link until the volume answers.
- **Cause:** Each handshake checks the file for changed keys.
- **Fix:** None yet. With a timeout, a node would judge keys and signatures by a file that it knows may be outdated.
- **Test:** `test_status_answers_while_the_config_cannot_be_read` in `tests/cluster/test_recovery_files.py`, which is
  expected to fail.
