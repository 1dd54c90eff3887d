# The gateway's metrics counted stream users as firm 0

- **Found by:** an independent test of the connectors, by a model (reproduction `stream_users_count_as_firm_0`).
- **Symptom:** Firm 0's samples included those users and the whole feed.
- **Cause:** A public stream's options have firm 0.
- **Fix:** They have the label `firm="none"`.
- **Test:** `test_stream_user_needs_only_the_rotated_key_files_and_counts_for_no_firm`.
