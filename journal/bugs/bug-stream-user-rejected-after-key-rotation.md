# Stream users could not log in after the gateway key's rotation

- **Found by:** an independent test of the connectors, by a model (reproduction
  `stream_user_rejected_after_key_rotation`).
- **Symptom:** After the documented copy of the key files, they were rejected until the gateway also had the new
  `cluster.toml`.
- **Cause:** The output reader compared the key with the old file.
- **Fix:** It leaves the check of the gateway key to the engines, as the lookup of users leaves it to the replicas.
- **Test:** `test_stream_user_needs_only_the_rotated_key_files_and_counts_for_no_firm`.
