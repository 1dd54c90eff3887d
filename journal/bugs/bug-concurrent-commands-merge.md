# Two equal commands both succeeded with one entry

**Finder.** Independent tests of operations and of recorded histories, by models.

**Symptom.** 194 successful `send-message` runs logged 179 entries, and 70 `close-day` runs ended 64 days.

**Cause.** Ed25519 is deterministic, so both runs signed the same bytes and claimed the same entry.

**Fix.** Each run puts a random 32-bit nonce in a field that its action does not use, and `decode_command` removes it.
Certificates cover a command's bytes, so its size could not change. `close-day` waits for the day that its own entry
ended.

**Test.** `test_equal_concurrent_messages_get_an_entry_each`.
