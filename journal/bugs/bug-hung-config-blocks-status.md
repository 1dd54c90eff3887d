# A hung `cluster.toml` volume blocks `status`

- **Found by:** A reading of the code, by a model.
- **Symptom:** The node accepts no new link until the volume answers.
- **Cause:** Each handshake checks the file for changed keys.
- **Fix:** A `ConfigReader` thread checks the file, and a caller waits for it for at most 0.5 s. See
  [Status that always answers](../status-always-answers.md).
- **Test:** `test_status_answers_while_the_config_cannot_be_read` in `tests/cluster/test_recovery_files.py`.
