# `--set` altered a value that was not UTF-8

- **Symptom:** `slotlog init --set archive_command=...` with a Latin-1 byte succeeded, and stored another command.
- **Cause:** TOML holds only UTF-8. toml++ formats a string without validating it, and replaced or dropped such bytes.
- **Fix:** `quote_string` refuses the text, and names the byte and its offset. Every string in `cluster.toml` passes through it.
- **Test:** `ConfigFile.RefusesASettingThatIsNotUtf8`.
